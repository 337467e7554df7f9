package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRepeatedRestoreInPlaceNeedsTheInstalledTime(t *testing.T) {
	const ledgerIndex = 3
	d := startLossDeployment(t, 3, 2)
	installedTime := time.Now()
	d.makePayments("undone-", 2)
	otherTime := archive.FormatTime(time.Now())
	d.waitUntilPaymentsArchived()
	d.runCLI(0, "restore", "-s", "payments", "--archive", d.archiveDirectory, "--at", otherTime, "--to", t.TempDir()) // It waits for the marks.
	d.stopAtOnce(ledgerIndex)
	d.loseDisks()
	args := []string{"restore", "-s", "payments", "--in-place", "--timeout=10s"}
	installedArgs := slices.Concat(args, []string{"--at", archive.FormatTime(installedTime)})
	assert.Contains(t, d.runCLI(exitUsage, installedArgs...).stderr, "pass --force", "a restored sibling is no peer")

	d.restartNode(ledgerIndex)
	advice := "repeat the command with --at " + archive.FormatTime(installedTime)
	assert.Contains(t, d.runCLI(exitUsage, append(args, "--at", otherTime, "--force")...).stderr, advice)
	assert.Contains(t, d.runCLI(exitUsage, args...).stderr, advice)
	for range 2 {
		report := decodeOutput[servicewide.RestoreReport](d.deployment, 0, installedArgs...)
		assert.Contains(t, listFindings(report), "lost_effect payments.pay undone-0 order=order-undone-0")
		assert.Equal(t, installedTime.UnixNano(), report.Instances[0].RestoredUntil.UnixNano())
	}
	assert.Contains(t, d.runCLI(exitUsage, append(args, "--at", otherTime)...).stderr, "never replaces a replica")
}

// loseInstance loses the disks of the three nodes that hold instance, after calls that the archive lacks.
func (d *lossDeployment) loseInstance(instance string) {
	var holders []int
	kerneltest.WaitUntil(d.t, "three nodes hold "+instance, func() bool {
		holders = nil
		for index, node := range d.nodes {
			if slices.ContainsFunc(node.GetStats().Replicas, func(replica callkernel.ReplicaStats) bool { return replica.Instance == instance }) {
				holders = append(holders, index)
			}
		}
		return len(holders) == 3
	})
	d.waitUntilPaymentsArchived()
	d.store.isDown.Store(true)
	d.makePayments(instance+"-", 8)
	d.waitForInstances(func(summary adminapi.Summary) bool { return summary.BacklogCalls+summary.BoundCalls == 0 })
	d.loseDisks(holders...)
}

func TestRepeatedRestoreInPlaceListsEarlierLossApart(t *testing.T) {
	d := startLossDeployment(t, 6, 2)
	d.loseInstance("payments.0")
	d.waitForOutput(`"started": true`, "status", "-i", "payments.1", "--json")
	first := d.restoreInPlace()
	require.NotEmpty(t, first.Calls)

	d.loseInstance("payments.1")
	d.waitForOutput(`"started": true`, "status", "-i", "payments.0", "--json")
	second := d.restoreInPlace()
	require.NotEmpty(t, second.Calls)
	repeated := d.restoreInPlace()
	assert.Equal(t, second.Calls, repeated.Calls)
	assert.Equal(t, second.Instances, repeated.Instances)
	assert.Equal(t, first.Calls, repeated.EarlierCalls)
}

func TestRepeatedRestoreKeepsNoFileThatMayBeEarlier(t *testing.T) {
	t.Parallel()
	directory, output := t.TempDir(), t.TempDir()
	d := startArchivedNodes(t, 2, 4, callkernel.ArchiveConfig{Directory: directory})
	args := []string{"restore", "-s", "payments", "--archive", directory, "--to", output, "--allow-earlier", "--at", archive.FormatTime(time.Now())}
	// A directory in place of an object fails its read as an unreachable store would.
	parts, err := filepath.Glob(filepath.Join(directory, "payments/*/instances/payments.1/*/pages/*/*"))
	require.NoError(t, err)
	require.NoError(t, os.Rename(parts[0], parts[0]+".moved"))
	require.NoError(t, os.Mkdir(parts[0], 0o700))
	d.runCLI(exitFailure, args...)
	require.NoError(t, os.Remove(parts[0]))
	require.NoError(t, os.Rename(parts[0]+".moved", parts[0]))

	path := filepath.Join(output, "payments.0.db")
	require.NoError(t, os.WriteFile(path, []byte("an earlier state"), 0o600))
	d.runCLI(0, args...)
	assert.Equal(t, "ok", queryFile[string](t, path, "PRAGMA quick_check"))
}

func TestMergedFileHasRowidColumnsAndNoShadowTables(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	d := startArchivedNodes(t, 2, 2, callkernel.ArchiveConfig{Directory: directory})
	d.execOnInstances(2, 2, `CREATE VIRTUAL TABLE depots USING rtree (id, min_x, max_x); INSERT INTO depots VALUES (1, 2, 3);
		CREATE VIRTUAL TABLE notes USING fts5 (body); INSERT INTO notes VALUES ('text'); CREATE TABLE notes_log (oid INTEGER PRIMARY KEY)`)
	// Either order of the instances adds a column to an existing table.
	d.execOnInstances(1, 2, "CREATE TABLE codes (code, rowid); INSERT INTO codes VALUES (1, 10)")
	d.execOnInstances(2, 2, "CREATE TABLE IF NOT EXISTS codes (CODE, oid); INSERT INTO codes VALUES (2, 20)")
	merged := filepath.Join(t.TempDir(), "merged.db")
	d.runCLI(0, "restore", "-s", "payments", "--archive", directory, "--at", "now", "--merge", merged)

	assert.Equal(t, "accounts,codes,depots,entries,notes,notes_log",
		queryFile[string](t, merged, "SELECT group_concat(name ORDER BY name) FROM sqlite_schema"))
	assert.Equal(t, 6, queryFile[int](t, merged, "SELECT sum(max_x) FROM depots"))
	assert.Equal(t, "5 30 20", queryFile[string](t, merged, "SELECT format('%d %d %d', sum(code), sum(rowid), sum(oid)) FROM codes"))
}

func TestRestoreOfATimeSelectsAnInstanceThatTheMarksNoLongerList(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	d := startArchivedNodes(t, 2, 2, callkernel.ArchiveConfig{Directory: directory})
	at := time.Now()
	d.runCLI(0, "restore", "-s", "payments", "--archive", directory, "--at", archive.FormatTime(at), "--to", t.TempDir())
	store, err := archive.NewDirectoryStore(directory)
	require.NoError(t, err)
	reader, err := archive.OpenReader(t.Context(), archive.ReaderOptions{Store: store, Service: "payments"})
	require.NoError(t, err)

	restore := servicewide.FileRestore{Reader: reader, Instances: []string{"payments.0"}, At: at}
	notices, err := restore.SelectInstancesOfTime(t.Context())
	require.NoError(t, err)
	assert.Empty(t, notices)
	assert.Equal(t, []string{"payments.0", "payments.1"}, restore.Instances)

	restore = servicewide.FileRestore{Reader: reader, Instances: []string{"payments.0"}, At: at.Add(time.Hour), AllowsEarlier: true}
	notices, err = restore.SelectInstancesOfTime(t.Context())
	require.NoError(t, err)
	assert.Len(t, notices, 1)
	assert.Equal(t, []string{"payments.0"}, restore.Instances)
}

func TestRestoreInPlaceNeedsNoForceBesideRunningSibling(t *testing.T) {
	const ledgerIndex = 6
	d := startLossDeployment(t, ledgerIndex, 2)
	d.loseInstance("payments.0")
	d.stopAtOnce(ledgerIndex)
	d.waitForOutput(`"started": true`, "status", "-i", "payments.1", "--json")
	assert.Contains(t, d.runCLI(exitUnreachable, "restore", "-s", "payments", "--in-place", "--timeout=10s").stdout, "Service payments runs.")
}
