package apitest_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/store"
)

func TestServiceThatLostEveryDiskIsRestoredFromBackups(t *testing.T) {
	s := newOpenService(t, callkernel.Service{})
	s.startKernels(0, 1, 2)
	backups := t.TempDir()
	for index, k := range s.kernels {
		require.NoError(t, k.Update(s.ctx, insertCharge))
		reader, err := database.OpenReader(s.getConfig(index).Path)
		require.NoError(t, err)
		require.NoError(t, reader.Backup(s.ctx, filepath.Join(backups, s.configs[index].Name), store.MarkAsCopy))
		require.NoError(t, reader.Close())
		require.NoError(t, k.Update(s.ctx, insertCharge))
	}
	var tasks sync.WaitGroup
	for _, k := range s.kernels {
		tasks.Go(func() { assert.NoError(t, k.Shutdown(s.ctx)) })
	}
	tasks.Wait()

	for index, config := range s.configs {
		require.NoError(t, os.RemoveAll(config.DataDirectory))
		require.NoError(t, os.Mkdir(config.DataDirectory, 0o700))
		require.NoError(t, os.Rename(filepath.Join(backups, config.Name), s.getConfig(index).Path))
		tasks.Go(func() {
			report, err := callkernel.Recover(s.ctx, s.getConfig(index), callkernel.RecoverOptions{Timeout: time.Second})
			if len(report.Unaccounted) > 0 { // A peer that answers has lost commits too.
				assert.ErrorIs(t, err, callkernel.ErrUnaccounted)
			} else {
				assert.NoError(t, err)
			}
		})
	}
	tasks.Wait()
	s.startKernels(0, 1, 2)
	for index := range s.kernels {
		s.waitForCopies(index, 3)
	}
	assert.Equal(t, 1, s.countCharges())
}
