package sim

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

func (f *fleet) callInstances(names []string, timeout time.Duration) error {
	for _, name := range names {
		if err := f.callInstance(name, timeout); err != nil {
			return fmt.Errorf("at %s, %s: %w", f.Elapsed(), name, err)
		}
	}
	return nil
}

// replaceWithEmptyNodes stops and unpublishes all nodes, and starts three empty ones, with or without the service's lock file.
func (f *fleet) replaceWithEmptyNodes(hasLock bool) (original, empty []*machine) {
	for _, m := range f.machines {
		killNode(m)
		m.isInDNS = false
	}
	for range 3 {
		added := f.addMachine()
		if !hasLock {
			added.OverrideLock(added.Service, nil)
		}
		added.Start()
	}
	f.Sleep(3 * time.Second)
	return f.machines[:3], f.machines[3:]
}

// runSecondDeploymentScript runs script on a service of three nodes, once the caller has met its instances.
func runSecondDeploymentScript(seed uint64, instanceCount int, script func(*fleet) error) string {
	scenario := Scenario{run: func(s *simulation) error {
		f, err := newFleet(s, callkernel.Service{Name: "trucks", Instances: instanceCount, Keyed: true, DNS: "trucks:7000"}, 3)
		if err != nil {
			return err
		}
		if err := cmp.Or(f.startFleet(), f.callInstances(f.instanceNames[1:], 5*time.Second)); err != nil {
			return err
		}
		return script(f)
	}}
	return scenario.runOnce(seed, nil).Failure
}

func checkErrorContains(err error, expected string) error {
	if err == nil || !strings.Contains(err.Error(), expected) {
		return fmt.Errorf("the error is %q, expected one that contains %q", fmt.Sprint(err), expected)
	}
	return nil
}

func checkHoldsNoReplica(machines []*machine, expectedProblem string) (err error) {
	for _, m := range machines {
		if replicas := m.Process.Node.GetStats().Replicas; len(replicas) > 0 {
			return fmt.Errorf("%s has created %s", m.Name, replicas[0].Instance)
		}
		err = errors.Join(err, checkProblem(m, expectedProblem))
	}
	return err
}

func TestListedServiceFormsOnlyThroughInit(t *testing.T) {
	scenario := Scenario{run: func(s *simulation) error {
		f, err := newFleet(s, callkernel.Service{Name: "trucks", Instances: 6, Keyed: true}, 3)
		if err != nil {
			return err
		}
		f.HasManualInit = true
		for _, m := range f.machines {
			m.Start()
		}
		f.Sleep(time.Minute)
		// An orchestrator may start the next service only once this one is ready.
		if err := errors.Join(checkHoldsNoReplica(f.machines, `run "callkernel init trucks"`), f.waitUntilAllReady()); err != nil {
			return err
		}
		lock, err := f.fetchLock(f.machines[0], callkernel.InitOptions{}, initTimeout)
		if err != nil {
			return err
		}
		f.HasManualInit = false
		f.caller.Start()
		return cmp.Or(f.PublishLock(lock.Marshal()), f.WaitUntil(5*time.Second, f.checkCallerRuns), f.callInstances(f.instanceNames[1:], 5*time.Second))
	}}
	assert.Empty(t, scenario.runOnce(1, nil).Failure)
}

func TestInitCreatesNothingOnEmptyNodesWithLockWhilePeerIsUnresponsive(t *testing.T) {
	assert.Empty(t, runSecondDeploymentScript(1, 6, func(f *fleet) error {
		killNode(f.caller)
		_, empty := f.replaceWithEmptyNodes(true)
		lock, err := f.fetchLock(empty[1], callkernel.InitOptions{}, initTimeout)
		if err != nil || !lock.Equals(f.GetLock("trucks")) {
			return fmt.Errorf("init returns lock %+v and error %w, expected the published lock", lock, err)
		}
		f.Sleep(time.Minute)
		return checkHoldsNoReplica(empty, "No node that responds has a disk of service trucks")
	}))
}

// The restarted caller still verifies its database, because the host of a third service is unresponsive.
func TestInitIsRefusedByPeerThatVerifiesItsDatabase(t *testing.T) {
	assert.Empty(t, runSecondDeploymentScript(1, 1, func(f *fleet) error {
		killNode(f.caller)
		_, empty := f.replaceWithEmptyNodes(false)
		f.PublishDirectory([]callkernel.Instance{f.caller.Entry, {Name: "payments-1", Service: "payments", Address: "payments-1:7000"}})
		f.caller.Start()
		f.Sleep(200 * time.Millisecond)
		_, err := f.fetchLock(empty[0], callkernel.InitOptions{}, initTimeout)
		return checkErrorContains(err, "node booking-1 knows service trucks by id")
	}))
}

// formSecondDeployment runs init on empty nodes without a lock while the caller is down, and gives the new lock to those nodes.
func (f *fleet) formSecondDeployment() (original, second []*machine, _ error) {
	killNode(f.caller)
	original, second = f.replaceWithEmptyNodes(false)
	lock, err := f.fetchLock(second[0], callkernel.InitOptions{}, initTimeout)
	for _, m := range second {
		m.isForeign = true
		m.OverrideLock(m.Service, lock)
	}
	f.caller.Start()
	f.Sleep(10 * time.Second)
	return original, second, err
}

func TestCallerRefusesSecondDeploymentAndFindsOriginal(t *testing.T) {
	for seed := range uint64(12) {
		instanceCount, restartsProcesses := 1+2*int(seed%2), seed%4 >= 2
		assert.Empty(t, runSecondDeploymentScript(seed, instanceCount, func(f *fleet) error {
			original, second, err := f.formSecondDeployment()
			if err := cmp.Or(err, checkErrorContains(f.callInstance("trucks.0", 5*time.Second), "a call is not done")); err != nil {
				return err
			}
			if restartsProcesses {
				for _, m := range append([]*machine{f.caller}, second...) {
					m.Kill()
				}
				f.Sleep(10 * time.Second)
			}
			for _, m := range original {
				m.isInDNS = true
				m.Start()
			}
			if err := f.callInstances(f.instanceNames[1:], 10*time.Second); err != nil {
				return err
			}
			for _, m := range second {
				m.Kill()
				m.Disk.RestoreSnapshot(nil)
				m.isForeign = false
				m.RestoreLock(m.Service)
			}
			return errors.Join(f.waitUntilAllReady(), f.waitUntilSettled(f.checkIdle), f.checkFinalHistory())
		}), "seed %d", seed)
	}
}
