package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

func TestEarlierDiskErrorDoesNotExplainFailedOpen(t *testing.T) {
	w := world.New(world.Options{Seed: 1})
	h := newRun(w, map[string]uint64{}).addNodes(1)[0]
	hasSurvivedDiskError := false
	err := w.Run(func() {
		h.start()
		w.Sleep(time.Second)
		h.kill()
		w.Sleep(time.Second)
		h.disk.NextReadFault = disk.ReadError
		h.start()
		w.Sleep(time.Second)
		hasSurvivedDiskError = h.process == nil && h.disk.ErrorCount == 1

		_, err := h.disk.NewFileSystem(w.Controller()).LockFile("log-lock")
		assert.NoError(t, err)
		h.start()
		w.Sleep(time.Second)
	})
	require.True(t, hasSurvivedDiskError)
	require.ErrorContains(t, err, "open the node: database_locked")
	require.NoError(t, w.Close())
}
