package system

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// proofFixture has a directory on tmpfs, and a log whose proof holds the checksums 1 and 2.
type proofFixture struct {
	*testing.T
	directory, logDirectory string
}

func newProofFixture(t *testing.T) proofFixture {
	directory, err := os.MkdirTemp(defaultProofDirectory, "callkernel-test-") //nolint:usetesting // It must be on tmpfs.
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(directory)) })
	f := proofFixture{t, directory, t.TempDir()}
	proof := f.openProof("a", f.logDirectory)
	proof.StoreSyncedChecksum(1)
	proof.StorePendingChecksum(2)
	require.NoError(t, proof.Close())
	return f
}

func (f proofFixture) openProof(node, logDirectory string) base.RestartProof {
	proof, err := openRestartProof(f.directory, node, logDirectory)
	require.NoError(f, err)
	return proof
}

func (f proofFixture) loadChecksums(node, logDirectory string) [2]uint64 {
	proof := f.openProof(node, logDirectory)
	synced, pending := proof.LoadChecksums()
	require.NoError(f, proof.Close())
	return [2]uint64{synced, pending}
}

func (f proofFixture) listFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.directory, proofFilePrefix+"*"))
	require.NoError(f, err)
	return paths
}

func TestRestartProofSurvivesKilledProcess(t *testing.T) {
	if directory := os.Getenv("PROOF_DIRECTORY"); directory != "" {
		proofFixture{T: t, directory: directory}.openProof("a", os.Getenv("PROOF_LOG_DIRECTORY")).StorePendingChecksum(3)
		require.NoError(t, unix.Kill(os.Getpid(), unix.SIGKILL))
	}
	f := newProofFixture(t)
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), "PROOF_DIRECTORY="+f.directory, "PROOF_LOG_DIRECTORY="+f.logDirectory)
	require.ErrorContains(t, command.Run(), "killed")
	assert.Equal(t, [2]uint64{1, 3}, f.loadChecksums("a", f.logDirectory))
}

func TestRestartProofIsLockedAndBelongsToOneLog(t *testing.T) {
	f := newProofFixture(t)
	held := f.openProof("a", f.logDirectory)
	_, err := openRestartProof(f.directory, "a", f.logDirectory)
	require.ErrorIs(t, err, unix.EWOULDBLOCK)
	assert.Zero(t, f.loadChecksums("b", f.logDirectory))
	assert.Zero(t, f.loadChecksums("a", t.TempDir()))
	require.NoError(t, held.Close())
	assert.Equal(t, [2]uint64{1, 2}, f.loadChecksums("a", f.logDirectory))

	require.NoError(t, os.Rename(f.logDirectory, filepath.Join(t.TempDir(), "original")))
	require.NoError(t, os.Mkdir(f.logDirectory, 0o700))
	assert.Zero(t, f.loadChecksums("a", f.logDirectory), "a copy at the same path")
}

func TestRestartProofOfAnotherBootIsCleared(t *testing.T) {
	f := newProofFixture(t)
	owner, err := readProofOwner(f.logDirectory)
	require.NoError(t, err)
	content, err := os.ReadFile(f.listFiles()[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.listFiles()[0], bytes.Replace(content, []byte(owner.BootID), []byte("earlier"), 1), base.FileMode))
	assert.Zero(t, f.loadChecksums("a", f.logDirectory))
}

func TestRestartProofRefusesUnsuitableFiles(t *testing.T) {
	for expected, edit := range map[string]func(f *proofFixture, path string) error{
		"and not tmpfs":                   func(f *proofFixture, _ string) error { f.directory = "/proc"; return nil },
		"is not a regular file with mode": func(_ *proofFixture, path string) error { return os.Chmod(path, 0o640) },
		"symbolic links": func(_ *proofFixture, path string) error {
			require.NoError(t, os.Rename(path, path+"-target"))
			return os.Symlink(path+"-target", path)
		},
	} {
		f := newProofFixture(t)
		require.NoError(t, edit(&f, f.listFiles()[0]))
		_, err := openRestartProof(f.directory, "a", f.logDirectory)
		assert.ErrorContains(t, err, expected)
	}
}

// A store to a page that no write has allocated would raise SIGBUS on a full tmpfs.
func TestRestartProofAllocatesItsPageBeforeAnyStore(t *testing.T) {
	f := newProofFixture(t)
	require.NoError(t, os.Truncate(f.listFiles()[0], 0))
	proof := f.openProof("a", f.logDirectory)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(f.listFiles()[0], &status))
	assert.Positive(t, status.Blocks)
	require.NoError(t, proof.Close())
}

func TestProofsOfDeletedAndEmptyLogsAreRemoved(t *testing.T) {
	f := newProofFixture(t)
	f.loadChecksums("b", t.TempDir())
	assert.Len(t, f.listFiles(), 1)

	held := f.openProof("a", f.logDirectory)
	require.NoError(t, os.Remove(f.logDirectory))
	f.loadChecksums("b", t.TempDir())
	assert.Len(t, f.listFiles(), 1, "a locked proof stays")
	require.NoError(t, held.Close())
	f.loadChecksums("b", t.TempDir())
	assert.Empty(t, f.listFiles())
}
