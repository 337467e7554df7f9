package main

import (
	"database/sql"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/analysis"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
)

func requireNothingLost(t *testing.T, result *analysis.Report) {
	t.Helper()
	require.Equal(t, 3, result.Replicas)
	require.Zero(t, result.CommitsLost+result.CallsInDoubt+result.OperatorActions)
}

// deleteConfirmedCalls deletes the rows of the calls that the clients of holding made, and returns their number.
func deleteConfirmedCalls(t *testing.T, holding instance.Holding) (deletedCount int64) {
	t.Helper()
	database, err := sql.Open("sqlite", holding.DatabasePath)
	require.NoError(t, err)
	defer database.Close()
	result, err := database.ExecContext(t.Context(), "DELETE FROM workload_rows WHERE substr(event, 1, 1) = ?", []byte{byte(checker.KindCallRow)})
	require.NoError(t, err)
	deletedCount, err = result.RowsAffected()
	require.NoError(t, err)
	return deletedCount
}

func TestReplicasSurviveEveryDiskFaultAndCheckFindsLostRows(t *testing.T) {
	if testing.Short() {
		t.Skip("the faults need time to heal")
	}
	t.Parallel()
	directory := t.TempDir()
	result := startTestbed(t, "run", "testdata/replicas.yaml", "--json", "--data-dir", directory).requireReport(t)
	requireNothingLost(t, &result)
	require.Len(t, result.Faults, 8)
	require.Positive(t, result.Failovers+result.Moves)
	require.Equal(t, 4, result.Migrations)
	require.Positive(t, result.SnapshotsSent, "a destroyed disk needs a snapshot")

	manifest, err := instance.ReadManifest(directory)
	require.NoError(t, err)
	holdings, _, err := manifest.ListHoldings(t.Context())
	require.NoError(t, err)
	// The other replicas stand in for the file of the last node.
	require.NoError(t, os.Remove(holdings[len(holdings)-1].DatabasePath))
	require.Equal(t, result.CallsDone, startTestbed(t, "check", "--json", directory).requireReport(t).CallsDone)

	holdings, _, err = manifest.ListHoldings(t.Context())
	require.NoError(t, err)
	require.Positive(t, deleteConfirmedCalls(t, holdings[len(holdings)-1]))
	check := startTestbed(t, "check", "--json", directory)
	check.requireFailure(t, `testbed: [1-9]\d* violations`)
	require.NoError(t, json.Unmarshal(check.stdout.Bytes(), &result))
	require.Positive(t, result.CommitsLost)
}

// waitForConfirmedCall returns a call that the instance called name has confirmed, once the host's own witness has saved it.
func waitForConfirmedCall(t *testing.T, directory, name string) (id base.CallID) {
	t.Helper()
	manifest, err := instance.ReadManifest(directory)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_ = manifest.ReadObservations(name, checker.RecorderFunc(func(event checker.Event) { // The log is being written.
			if event.ConfirmsCall() {
				id = event.CallID
			}
		}))
		ledger, err := supervisor.ReadLedger(manifest)
		return err == nil && ledger.Witnessed[manifest.HostIndex][id.Epoch][0] > 0
	}, time.Minute, 10*time.Millisecond)
	return id
}

func TestDestroyedHostsAreReplacedOrLeftOutOfTheCheck(t *testing.T) {
	if testing.Short() {
		t.Skip("a run on several hosts has a fixed time to drain")
	}
	t.Parallel()
	const file, hostCount = "testdata/replicated-hosts.yaml", 7
	plan := readPlan(t, file, hostCount)
	replaced, _ := plan.GetNode("booking-1")
	lost, _ := plan.GetNode("trucks-1")

	run := startOnHosts(t, file, hostCount, "--external-fault", strconv.Itoa(lost.HostIndex)+"@2s+4s")
	directories, running := run.directories, run.hosts
	time.Sleep(time.Until(run.startAt.Add(2 * time.Second)))
	destroyedEpoch := waitForConfirmedCall(t, directories[replaced.HostIndex], replaced.Name).Epoch
	running[lost.HostIndex].Kill()
	running[replaced.HostIndex].Kill()
	time.Sleep(time.Second) // The node exits when it notices that its supervisor has.
	directories[replaced.HostIndex] = t.TempDir()
	run.startHost(replaced.HostIndex)

	for index, host := range running {
		if index != lost.HostIndex {
			require.NoError(t, host.Wait(), "%s%s", &host.stderr, &host.stdout)
		}
	}
	survivors := slices.Delete(directories, lost.HostIndex, lost.HostIndex+1)
	merged := startTestbed(t, append([]string{"check", "--json"}, survivors...)...).requireReport(t)
	requireNothingLost(t, &merged)
	require.Equal(t, 1, merged.HostsMissing)
	require.Positive(t, merged.Failovers)
	// The replaced host has continued its load, and has not repeated it.
	require.InEpsilon(t, 600, merged.CallsCommitted, 0.15)

	// Only the witnesses know what the replaced host confirmed before it was destroyed.
	var summaries []*analysis.Summary
	for _, directory := range survivors {
		summaries = append(summaries, new(analysis.Summary))
		require.NoError(t, instance.ReadJSON(filepath.Join(directory, analysis.SummaryFile), summaries[len(summaries)-1]))
		delete(summaries[len(summaries)-1].Check.StoredCalls, destroyedEpoch)
	}
	withoutRows, err := analysis.Merge(summaries...)
	require.NoError(t, err)
	require.Positive(t, withoutRows.CommitsLost)
}
