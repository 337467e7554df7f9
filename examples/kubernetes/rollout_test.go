package kubernetes_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func (c *cluster) newScriptCommand(args ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), "./rollout.sh", slices.Concat([]string{"-n", "shop", "-t", "120"}, args, []string{serviceName})...)
	command.Env = append(os.Environ(), clusterURLVariable+"="+c.url, "PATH="+binDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
	return command
}

// requireDeletions checks the pods that have been deleted since its last call, and that each instance still commits.
func (c *cluster) requireDeletions(expectedOrdinals []int, output string) {
	c.t.Helper()
	var deletedOrdinals []int
	c.update(func() { deletedOrdinals, c.deletedOrdinals = c.deletedOrdinals, nil })
	require.ElementsMatch(c.t, expectedOrdinals, deletedOrdinals, output)
	c.terminations.Wait()
	c.chargeEachInstance()
}

func (c *cluster) requireSuccess(expectedOrdinals []int, args ...string) {
	c.t.Helper()
	output, err := c.newScriptCommand(args...).CombinedOutput()
	require.NoError(c.t, err, string(output))
	c.requireDeletions(expectedOrdinals, string(output))
}

// requireRefusal runs the script with a short timeout, and checks that it deletes no pod.
func (c *cluster) requireRefusal(expectedPattern string, args ...string) {
	c.t.Helper()
	output, err := c.newScriptCommand(append([]string{"-t", "3"}, args...)...).CombinedOutput()
	c.requireDeletions(nil, string(output))
	require.Error(c.t, err, string(output))
	require.Regexp(c.t, expectedPattern, string(output))
}

// interruptAfterDeletion kills the script once it has deleted a pod, which must be expectedOrdinal.
func (c *cluster) interruptAfterDeletion(expectedOrdinal int) {
	c.t.Helper()
	command := c.newScriptCommand()
	require.NoError(c.t, command.Start())
	kerneltest.WaitUntil(c.t, "the script deletes a pod", func() (hasDeleted bool) {
		c.update(func() { hasDeleted = c.deletedOrdinals != nil })
		return hasDeleted
	})
	require.NoError(c.t, command.Process.Kill())
	require.Error(c.t, command.Wait())
	c.requireDeletions([]int{expectedOrdinal}, "")
}

func TestRolloutReplacesEachPodOnceWhileARunIsSuspended(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess(nil)
	require.Contains(t, c.submitCall("refund", "refund-1", c.accounts[0]), `"id"`)
	kerneltest.WaitUntil(t, "status reports the run", func() bool {
		output, err := c.runCallkernel("status")
		return err != nil && strings.Contains(string(output), "suspended runs")
	})
	c.update(func() { c.updateRevision = "v2" })
	c.requireSuccess([]int{2, 1, 0})
}

// Under RollingUpdate, Kubernetes would delete pod 2 first in this test and the next two.
func TestRolloutFirstReplacesPodZeroThatIsDown(t *testing.T) {
	c := startCluster(t)
	c.update(func() {
		c.killContainer(0)
		c.updateRevision = "v2"
	})
	c.interruptAfterDeletion(0)
	c.requireSuccess([]int{2, 1})
}

func TestRolloutWaitsWhilePodZeroCannotStart(t *testing.T) {
	c := startCluster(t)
	c.update(func() {
		c.killContainer(0)
		c.updateRevision, c.unschedulableOrdinals = "v2", []int{0}
	})
	c.interruptAfterDeletion(0)
	c.requireRefusal(`has 2 of its 3 copies(?s:.*)error: after 3 s, pod payments-0 is not ready`)
	c.update(func() {
		c.unschedulableOrdinals = nil
		c.startContainer(0)
	})
	c.requireSuccess([]int{2, 1})
}

func TestRolloutCountsCopiesWhileReadinessIsStale(t *testing.T) {
	c := startCluster(t)
	c.update(func() {
		c.killContainer(0)
		c.updateRevision, c.staleReadiness = "v2", map[int]bool{0: true, 1: true, 2: true}
		c.pods[0].revision = "v2"
	})
	c.chargeEachInstance()
	c.requireRefusal(`error: after 3 s, without payments-2, instance payments.0 would have 1 of 3 copies`)
}

func TestRolloutWaitsForPodThatIsBeingEvicted(t *testing.T) {
	c := startCluster(t)
	c.update(func() { c.updateRevision, c.pods[0].isTerminating = "v2", true })
	c.requireRefusal(`error: after 3 s, pod payments-0 is terminating`)
}

func TestFaultyReleaseStaysOnOnePodUntilItIsCorrected(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess(nil, "-r", "4")
	c.update(func() { c.updateRevision = brokenRevision })
	c.interruptAfterDeletion(3)
	// The other pods have all copies. One of them can have reported a missing copy until now.
	c.update(func() { c.staleReadiness = map[int]bool{0: false} })
	c.requireRefusal(`error: after 3 s, pod payments-3 is not ready`)
	c.update(func() { c.updateRevision, c.staleReadiness = "v3", nil })
	c.interruptAfterDeletion(3)
	c.requireSuccess([]int{2, 1, 0})
}

func TestScaleDownKeepsMajorityWhenPodsAreKilled(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess(nil, "-r", "5")
	c.update(func() { c.killsPods = true })
	c.requireSuccess([]int{4, 3}, "-r", "3")
}

func TestScriptRefusesUnsafeSettings(t *testing.T) {
	c := startCluster(t)
	c.requireRefusal(`-r 2 is below the 3 copies`, "-r", "2")
	c.requireRefusal(`-r is '0'; expected a positive integer`, "-r", "0")
	c.update(func() { c.updateRevision, c.updateStrategy = "v2", "RollingUpdate" })
	c.requireRefusal(`set updateStrategy.type to OnDelete`)
}
