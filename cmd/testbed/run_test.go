package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/analysis"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

// TestMain lets the test binary act as the testbed, and so as its instances.
func TestMain(m *testing.M) {
	if process.IsChild() {
		main()
		return
	}
	os.Exit(m.Run())
}

type testbedProcess struct {
	*process.Process

	stdout, stderr     bytes.Buffer
	temporaryDirectory string
}

func startTestbed(t *testing.T, args ...string) *testbedProcess {
	t.Helper()
	started, group := &testbedProcess{temporaryDirectory: t.TempDir()}, new(process.Group)
	t.Cleanup(group.Close)
	var err error
	started.Process, err = group.Start(process.Spec{
		Args: args, Env: []string{"TMPDIR=" + started.temporaryDirectory}, Stdout: &started.stdout, Stderr: &started.stderr,
	})
	require.NoError(t, err)
	return started
}

func (p *testbedProcess) requireReport(t *testing.T) (result analysis.Report) {
	t.Helper()
	require.NoError(t, p.Wait(), "%s%s", &p.stderr, &p.stdout)
	require.NoError(t, json.Unmarshal(p.stdout.Bytes(), &result))
	require.Positive(t, result.CallsDone)
	require.Equal(t, result.CallsCommitted, result.CountFinished())
	return result
}

func (p *testbedProcess) requireFailure(t *testing.T, expected string) {
	t.Helper()
	require.Error(t, p.Wait())
	require.Regexp(t, expected, p.stderr.String())
}

func waitForFile(t *testing.T, pattern string) {
	t.Helper()
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(pattern)
		return len(paths) > 0
	}, time.Minute, 10*time.Millisecond)
}

func TestRunInjectsEveryFaultAndCheckFindsALostDatabase(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	result := startTestbed(t, "run", "testdata/every-fault.yaml", "--json", "--data-dir", directory).requireReport(t)
	require.Len(t, result.Faults, 15)
	require.GreaterOrEqual(t, result.Kills, 5)
	require.Positive(t, result.MessagesDropped)
	require.Positive(t, result.CancelsStopped)
	require.Positive(t, result.DeliveriesPerCall)
	require.Equal(t, result, startTestbed(t, "check", "--json", directory).requireReport(t))
	startTestbed(t, "run", "--data-dir", directory).requireFailure(t, "holds another run")

	require.NoError(t, os.Truncate(deployment.Layout(directory).DatabaseFile("trucks-1"), 0))
	startTestbed(t, "check", directory).requireFailure(t, `testbed: [1-9]\d* violations`)
}

func TestPendingWorkFailsTheRunWithoutAViolation(t *testing.T) {
	t.Parallel()
	run := startTestbed(t, "run", "testdata/undrained.yaml")
	run.requireFailure(t, `testbed: 0 violations, [1-9]\d* unfinished calls\n[1-9]\d* hooks were still pending`)
}

func TestRestoredInstanceIsRecoveredDespiteAPowerLoss(t *testing.T) {
	t.Parallel()
	run := startTestbed(t, "run", "testdata/restore.yaml")
	require.NoError(t, run.Wait(), "%s%s", &run.stderr, &run.stdout)
	require.Contains(t, run.stderr.String(), "recovery of booking-1")
}

func TestCloneCommitsNothingBesideItsOriginal(t *testing.T) {
	t.Parallel()
	run := startTestbed(t, "run", "testdata/clone.yaml", "--json")
	run.requireReport(t)
	require.Contains(t, run.stderr.String(), "the clone of booking-1 committed nothing")
	require.Contains(t, run.stderr.String(), "the clone of trucks-1 committed nothing and ended quarantined")
}

func TestHostResumesAfterAKillAndSummariesMerge(t *testing.T) {
	if testing.Short() {
		t.Skip("a run on several hosts has a fixed time to drain")
	}
	t.Parallel()
	run := startOnHosts(t, "testdata/steady.yaml", 4)
	time.Sleep(time.Until(run.startAt.Add(time.Second)))
	run.hosts[3].Kill()
	run.startHost(3)

	var doneCount int64
	for index, host := range run.hosts {
		doneCount += host.requireReport(t).CallsDone
		require.NoError(t, os.Remove(filepath.Join(run.directories[index], instance.ManifestFile)))
	}
	merged := startTestbed(t, append([]string{"check", "--json"}, run.directories...)...).requireReport(t)
	require.Equal(t, doneCount, merged.CallsDone)
	require.Equal(t, 1, merged.HostRestarts)
	startTestbed(t, "check", run.directories[0]).requireFailure(t, "host 1 is missing")
}

func TestInterruptRemovesTheTemporaryDirectory(t *testing.T) {
	t.Parallel()
	run := startTestbed(t, "run", "testdata/steady.yaml", "--duration", "1h")
	waitForFile(t, filepath.Join(run.temporaryDirectory, "*", instance.StartTimeFile))
	run.SendSignal(os.Interrupt)
	run.requireFailure(t, "interrupted")
	entries, err := os.ReadDir(run.temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestInvalidArgumentsNameTheCause(t *testing.T) {
	t.Parallel()
	const hostArguments = "run --hosts 127.0.0.1:20001,127.0.0.1:20002 "
	for arguments, expected := range map[string]string{
		"run missing.yaml":               "neither a file nor one of",
		"run --duration -1s":             "duration is -1s",
		"run --replicas 2":               "expected one of",
		"run lost-machines --replicas 1": "needs replicas",
		"run upgrade":                    "--old-testbed is needed",
		"run --rate-factor 0":            "rate factor is 0",
		"run --external-fault 1@2s+1s":   "indexes below 1",
		"run --zones 3":                  "--zones is 3",
		"check testdata":                 "has neither manifest.json nor summary.json",

		hostArguments + "--host-index 2 --start-at 1":          "--host-index is 2",
		hostArguments + "--host-index 0 --start-at noon":       "neither RFC 3339",
		hostArguments + "--host-index 0 --start-at 1":          "already ended",
		hostArguments + "--host-index 0 --start-at 4000000000": "list of hosts is not valid",
	} {
		startTestbed(t, strings.Fields(arguments)...).requireFailure(t, expected)
	}
}
