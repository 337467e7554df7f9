package main

import (
	"database/sql"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
	"github.com/gulmarfreight/callkernel/internal/testing/s3server"
	"github.com/gulmarfreight/callkernel/s3archive"
)

const testArchiveKey = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f"

// startArchivedNodes is startAccountNodes with an archive, which has a base copy of each instance.
func startArchivedNodes(t *testing.T, instanceCount, accountCount int, config callkernel.ArchiveConfig) *nodeDeployment {
	config.Interval = 50 * time.Millisecond
	d := startAccountNodes(t, instanceCount, accountCount, func(node *callkernel.NodeConfig) { node.Archive = &config })
	d.waitUntilArchived()
	return d
}

func (d *nodeDeployment) waitUntilArchived() {
	d.waitForStatus(0, func(instance adminapi.InstanceStatus) bool {
		return instance.Result.Archive != nil && instance.Result.Archive.HasBase && instance.Result.Archive.Lag == 0
	})
}

func queryFile[T any](t *testing.T, path, query string) (value T) {
	t.Helper()
	db, err := sql.Open("sqlite", "file:"+path+"?mode=ro")
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.QueryRowContext(t.Context(), query).Scan(&value))
	return value
}

func checkRepairFromArchive(t *testing.T, config callkernel.ArchiveConfig, archiveFlags ...string) {
	d := startArchivedNodes(t, 4, 20, config)
	before := archive.FormatTime(time.Now())
	d.execOnInstances(3, 4, "DELETE FROM accounts") // The fourth instance stays idle.
	require.Less(t, d.sumOverInstances("SELECT count(*) FROM accounts"), 20)

	copies := d.getPath("copies")
	files := decodeOutput[[]servicewide.RestoredFile](d.deployment, 0,
		append(archiveFlags, "restore", "-s", "payments", "--at", before, "--to", copies)...)
	require.Len(t, files, 4)
	entries, err := os.ReadDir(copies)
	require.NoError(t, err)
	assert.Len(t, entries, 4)
	d.runCLI(0, "repair", "-s", "payments", "--yes", "--from", copies,
		d.writeFile("repair.sql", "INSERT OR IGNORE INTO accounts SELECT * FROM restored.accounts"))
	assert.Equal(t, 20, d.sumOverInstances("SELECT count(*) FROM accounts"))

	assert.Contains(t, d.runCLI(0, append(archiveFlags, "archive", "-s", "payments", "--verify")...).stdout, "payments.3  1")
	assert.Contains(t, d.waitForOutput("4 healthy", "status"), "ARCHIVE LAG")
}

func TestRepairFromArchiveInDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	checkRepairFromArchive(t, callkernel.ArchiveConfig{Directory: directory}, "--archive="+directory)
}

func TestRepairFromEncryptedArchiveInBucket(t *testing.T) {
	location := "s3://" + s3server.Bucket + "/production" + s3server.StartServer(t)
	store, err := s3archive.Open(location)
	require.NoError(t, err)
	keyFile := filepath.Join(t.TempDir(), "archive.key")
	require.NoError(t, os.WriteFile(keyFile, []byte(testArchiveKey+"\r\n"), 0o600))
	checkRepairFromArchive(t, callkernel.ArchiveConfig{Store: store, KeyFile: keyFile}, "--archive="+location, "--archive-key="+keyFile)
}

func TestMergedFileHasTheRowsOfEveryInstance(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	d := startArchivedNodes(t, 4, 20, callkernel.ArchiveConfig{Directory: directory})
	d.execOnInstances(4, 4, `CREATE TABLE "odd ""name" (code ANY, price DECIMAL(5, 2), doubled INT AS (2 * price));
		CREATE TABLE codes (code ANY) STRICT; INSERT INTO codes VALUES ('007'); INSERT INTO "odd ""name" VALUES (1, 4)`)
	d.execOnInstances(1, 4, "ALTER TABLE accounts ADD COLUMN tier TEXT DEFAULT 'gold'")
	merged := filepath.Join(t.TempDir(), "all payments?.db")
	d.runCLI(0, "restore", "-s", "payments", "--archive", directory, "--at", "now", "--merge", merged)

	entries, err := os.ReadDir(filepath.Dir(merged))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	assert.Contains(t, d.runCLI(exitUsage, "restore", "-s", "payments", "--archive", directory, "--merge", merged).stderr, "already exists")
	merged = strings.ReplaceAll(merged, "?", "%3f")
	assert.Equal(t, `accounts,codes,entries,odd "name`, queryFile[string](t, merged, "SELECT group_concat(name ORDER BY name) FROM sqlite_schema"))
	assert.Equal(t, 200, queryFile[int](t, merged, "SELECT sum(balance) FROM accounts"))
	assert.Equal(t, 20, queryFile[int](t, merged, "SELECT count(*) FROM entries"), "the instances use the same ids")
	assert.Equal(t, "payments.0", queryFile[string](t, merged, "SELECT group_concat(DISTINCT callkernel_instance) FROM accounts WHERE tier = 'gold'"))
	assert.Equal(t, "007,007,007,007", queryFile[string](t, merged, "SELECT group_concat(code) FROM codes"))
	assert.Equal(t, 32, queryFile[int](t, merged, `SELECT sum(doubled) FROM "odd ""name"`))
	assert.Equal(t, "DECIMAL(5, 2)", queryFile[string](t, merged, `SELECT type FROM pragma_table_info('odd "name') WHERE name = 'price'`))
}

func TestRefusedRestoreChangesNothing(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	d := startArchivedNodes(t, 2, 4, callkernel.ArchiveConfig{Directory: directory})
	for index := range d.nodes {
		d.stopAtOnce(index)
	}
	output := filepath.Join(t.TempDir(), "copies")
	requireRefusal := func(exitCode int, expected string, args ...string) {
		t.Helper()
		assert.Contains(t, d.runCLI(exitCode, append([]string{"restore", "--to", output}, args...)...).stderr, expected)
		assert.NoDirExists(t, output)
	}
	selection := []string{"-s", "payments", "--archive", directory}
	requireRefusal(exitUsage, "pass --archive", "-s", "payments")
	requireRefusal(exitUsage, "pass --service", "--archive", directory)
	requireRefusal(exitUsage, "is not a directory", "-s", "payments", "--archive", directory+"/missing")
	requireRefusal(exitUsage, "an age such as 10m", append(selection, "--at", "yesterday")...)
	requireRefusal(exitFailure, "nothing of service booking", "-s", "booking", "--archive", directory)
	requireRefusal(exitFailure, "another deployment", append(selection, "--id", "3f2a9c04d1e87b65")...)
	requireRefusal(exitFailure, "no base copy of instance payments.7", append(selection, "-i", "payments.7")...)
	requireRefusal(exitNotFound, "it begins at", append(selection, "--at", "1h")...)
	requireRefusal(exitNotFound, "follows the end of the archive", append(selection, "--at", "2200-01-01 00:00")...)
	requireRefusal(exitDenied, "is not encrypted", append(selection, "--archive-key", d.writeFile("archive.key", testArchiveKey))...)

	parts, err := filepath.Glob(filepath.Join(directory, "payments/*/instances/payments.1/*/pages/*/*"))
	require.NoError(t, err)
	for _, part := range parts {
		require.NoError(t, os.Truncate(part, 100))
	}
	requireRefusal(exitFailure, "the archive is damaged", selection...)
	assert.Contains(t, d.runCLI(exitUnhealthy, append(selection, "archive", "--verify")...).stdout, "does not match its checksum")
}

func TestArchiveWithoutMarksGivesNoShorterAnswer(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	d := startArchivedNodes(t, 2, 4, callkernel.ArchiveConfig{Directory: directory})
	for index := range d.nodes {
		d.stopAtOnce(index)
	}
	// A new archive looks like this until its first mark is stored.
	early := t.TempDir()
	paths, err := filepath.Glob(filepath.Join(directory, "payments/*/instances/payments.0"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	moved := filepath.Join(early, strings.TrimPrefix(paths[0], directory))
	require.NoError(t, os.MkdirAll(filepath.Dir(moved), 0o700))
	require.NoError(t, os.Rename(paths[0], moved))

	args := []string{"restore", "-s", "payments", "--archive", early, "--to", filepath.Join(t.TempDir(), "copies")}
	assert.Contains(t, d.runCLI(exitFailure, args...).stderr, "no base copy of instance payments.1")
	assert.Contains(t, captureCommand(t, args...).stderr, "does not list the instances")
	d.runCLI(0, append(args, "-i", "payments.0")...)
}

func TestInterruptedRestoreContinues(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	d := startArchivedNodes(t, 2, 4, callkernel.ArchiveConfig{Directory: directory})
	output := t.TempDir()
	args := []string{"restore", "-s", "payments", "--archive", directory, "--to", output, "--at"}
	at := archive.FormatTime(time.Now())
	// A directory in place of an object fails its read as an unreachable store would.
	parts, err := filepath.Glob(filepath.Join(directory, "payments/*/instances/payments.1/*/pages/*/*"))
	require.NoError(t, err)
	interrupt := func() {
		for _, part := range parts {
			require.NoError(t, os.Rename(part, part+".moved"))
			require.NoError(t, os.Mkdir(part, 0o700))
		}
		d.runCLI(exitFailure, append(args, at)...)
		require.FileExists(t, filepath.Join(output, servicewide.IncompleteMarker))
		for _, part := range parts {
			require.NoError(t, os.Remove(part))
			require.NoError(t, os.Rename(part+".moved", part))
		}
		require.NoError(t, os.WriteFile(filepath.Join(output, "payments.0.db"), []byte("finished"), 0o600))
	}
	readFirstFile := func() string {
		content, err := os.ReadFile(filepath.Join(output, "payments.0.db"))
		require.NoError(t, err)
		return string(content[:8])
	}

	interrupt()
	d.runCLI(0, append(args, at)...)
	assert.Equal(t, "finished", readFirstFile())
	assert.Contains(t, d.runCLI(exitUsage, append(args, at)...).stderr, "already has a database")

	require.NoError(t, os.RemoveAll(output))
	interrupt()
	d.runCLI(0, append(args, "now")...)
	assert.Equal(t, "SQLite f", readFirstFile(), "a file of another time is replaced")
}

func TestParseRestoreTime(t *testing.T) {
	t.Parallel()
	now := time.Date(2027, 1, 10, 15, 15, 0, 0, time.FixedZone("", 3600))
	for _, text := range []string{
		"2027-01-10T14:05:00Z", "2027-01-10t14:05:00.000z", "2027-01-10T14:05Z", "2027-01-10 14:05:00 UTC", "2027-01-10T16:05:00+02:00",
		"2027-01-10 16:05:00 +0200", "2027-01-10 09:05:00-05", "2027-01-10 15:05", " 2027-01-10T15:05:00 ", "10m", "-10m", "10m ago", "600s",
	} {
		at, err := parseRestoreTime(text, now)
		require.NoError(t, err, text)
		assert.Equal(t, "2027-01-10T14:05:00Z", archive.FormatTime(at), text)
	}
	for _, text := range []string{"2027-01-10", "14:05", "10", "0", "2027-13-01 00:00", "0001-01-01T00:00:00Z"} {
		_, err := parseRestoreTime(text, now)
		assert.Error(t, err, text)
	}
}
