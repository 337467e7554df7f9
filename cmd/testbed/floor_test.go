package main

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/bench"
	"github.com/gulmarfreight/callkernel/internal/testing/loopback"
)

func (p *testbedProcess) requireFloorReport(t *testing.T) (result bench.FloorReport) {
	t.Helper()
	require.NoError(t, p.Wait(), "%s%s", &p.stderr, &p.stdout)
	require.NoError(t, json.Unmarshal(p.stdout.Bytes(), &result))
	return result
}

func TestFloorRunsOnSeveralHostsAndSummariesMerge(t *testing.T) {
	if testing.Short() {
		t.Skip("a run on several hosts has a fixed time to drain")
	}
	t.Parallel()
	const hostCount = 6
	hosts, release, err := loopback.ReserveAddresses(hostCount)
	require.NoError(t, err)
	defer release()
	startAt := time.Now().Add(8 * time.Second).Format(time.RFC3339Nano)
	var directories []string
	var running []*testbedProcess
	for index := range hostCount {
		directories = append(directories, t.TempDir())
		running = append(running, startTestbed(t, "floor", "run", "testdata/floor.yaml", "--json", "--data-dir", directories[index],
			"--hosts", strings.Join(hosts, ","), "--host-index", strconv.Itoa(index), "--start-at", startAt))
	}
	var callsPerSecond float64
	for _, host := range running {
		callsPerSecond += host.requireFloorReport(t).FloorCallsPerSecond
	}
	merged := startTestbed(t, append([]string{"floor", "merge", "--json"}, directories...)...).requireFloorReport(t)
	require.Positive(t, callsPerSecond)
	require.InDelta(t, callsPerSecond, merged.FloorCallsPerSecond, 0.01)
	require.Positive(t, merged.FloorSyncsPerCall)
	require.Positive(t, merged.FloorCPUMicrosecondsPerCall)
	require.GreaterOrEqual(t, merged.FloorP99Ms, merged.FloorP50Ms)

	startTestbed(t, "floor", "merge", directories[0]).requireFailure(t, "host 1 is missing")
	startTestbed(t, "floor", "merge", directories[0], directories[0]).requireFailure(t, "repeated")
	startTestbed(t, "floor", "run", "autoscale").requireFailure(t, "sets nodes or dns")
}
