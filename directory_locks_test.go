package callkernel

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDirectoryPollsLockFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "directory.yaml")
	require.NoError(t, os.WriteFile(path, []byte("instances: [{name: a-1, service: a, address: 'a:1'}]"), 0o600))
	require.NoError(t, os.WriteFile(path+".a.lock", []byte("not a lock"), 0o600))
	polled, err := LoadDirectory(path)
	require.NoError(t, err)
	assert.Nil(t, polled.GetLock("a"))
	defer polled.subscribe(acceptUpdate, func() {})()

	writer, err := LoadDirectory(path)
	require.NoError(t, err)
	lock := writer.getSnapshot().NewLock("a", 1).Marshal()
	require.NoError(t, writer.SetLock(lock))
	require.Eventually(t, func() bool { return string(polled.GetLock("a")) == string(lock) }, time.Minute, 10*time.Millisecond)
}

func TestReplaceKeepsLocks(t *testing.T) {
	created, err := NewDirectory(Instance{Name: "a-1", Service: "a", Address: "a:1"})
	require.NoError(t, err)
	lock := created.getSnapshot().NewLock("a", 1).Marshal()
	require.NoError(t, created.SetLock(lock))
	require.ErrorIs(t, created.SetLock(lock[:len(lock)-5]), ErrInvalidArgument)
	require.NoError(t, created.Replace(Instance{Name: "a-1", Service: "a", Address: "a:2"}))
	assert.Equal(t, lock, created.GetLock("a"))
}
