package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/system"
)

func TestFailedSaveOfLocksIsProblemUntilOneSucceeds(t *testing.T) {
	n := &Node{logger: slog.New(slog.DiscardHandler), scheduler: system.NewScheduler()}
	n.signal, n.options.Environment, n.options.Path = n.scheduler.NewSignal(), system.GetEnvironment(t.Context()), filepath.Join(t.TempDir(), "a.db")
	n.options.GetDirectory = func() *directory.Snapshot { return new(directory.Snapshot) }
	saveAndExplain := func() string {
		n.update(func() {
			n.locks.isUnsaved, n.locks.nextSaveTime = true, 0
			n.saveLocks()
		})
		require.NoError(t, n.waitUntil(t.Context(), &n.fileTaskWaiters, func() bool { return !n.locks.isSaving }))
		return n.explainLockErrors()
	}
	require.Contains(t, saveAndExplain(), "cannot store its accepted locks")
	require.NoError(t, os.Mkdir(n.getReplicaDirectory(), 0o700))
	require.Empty(t, saveAndExplain())
}
