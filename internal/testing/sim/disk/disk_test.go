package disk

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"modernc.org/sqlite/vfs"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

const testFileName = "test.db"

// openSyncedFile returns a file of two durable sectors of 'a'.
func openSyncedFile(t *testing.T, seed uint64) (mount, vfs.File) {
	w := world.New(world.Options{Seed: seed})
	mounted := mount{&fileSystem{disk: New(w), process: w.NewProcess("owner", new(world.Clock))}}
	opened, _, err := mounted.Open(testFileName, vfs.OpenCreate)
	require.NoError(t, err)
	overwriteSectors(t, opened, 'a')
	require.NoError(t, opened.Sync(vfs.SyncFull))
	return mounted, opened
}

func overwriteSectors(t *testing.T, opened vfs.File, value byte) {
	_, err := opened.WriteAt(bytes.Repeat([]byte{value}, 2*sectorBytes), 0)
	require.NoError(t, err)
}

// readSectors returns the first byte of each sector.
func readSectors(d *Disk) (values string) {
	for sector := range slices.Chunk(d.TakeSnapshot()[testFileName], sectorBytes) {
		values += string(sector[:1])
	}
	return values
}

func TestContentAfterPowerLoss(t *testing.T) {
	for name, test := range map[string]struct {
		modifyFile func(*testing.T, mount, vfs.File)
		expected   []string
	}{
		"synced write survives": {func(t *testing.T, _ mount, opened vfs.File) {
			overwriteSectors(t, opened, 'b')
			require.NoError(t, opened.Sync(vfs.SyncFull))
		}, []string{"bb"}},
		"unsynced write is lost, torn or reordered": {func(t *testing.T, _ mount, opened vfs.File) {
			overwriteSectors(t, opened, 'b')
		}, []string{"aa", "ab", "ba", "bb"}},
		"sync after a failed sync writes nothing": {func(t *testing.T, mounted mount, opened vfs.File) {
			overwriteSectors(t, opened, 'b')
			mounted.disk.FailNextSync = true
			require.ErrorIs(t, opened.Sync(vfs.SyncFull), errSyncFailed)
			require.NoError(t, opened.Sync(vfs.SyncFull))
			require.Equal(t, "bb", readSectors(mounted.disk))
		}, []string{"aa", "ab", "ba", "bb"}},
		"unsynced deletion can be undone": {func(t *testing.T, mounted mount, _ vfs.File) {
			require.NoError(t, mounted.Delete(testFileName, false))
		}, []string{"", "aa"}},
		"synced deletion survives": {func(t *testing.T, mounted mount, _ vfs.File) {
			require.NoError(t, mounted.Delete(testFileName, true))
		}, []string{""}},
	} {
		t.Run(name, func(t *testing.T) {
			outcomes := map[string]bool{}
			for seed := range uint64(200) {
				mounted, opened := openSyncedFile(t, seed)
				test.modifyFile(t, mounted, opened)
				mounted.disk.LosePower()
				outcomes[readSectors(mounted.disk)] = true
			}
			assert.Equal(t, test.expected, slices.Sorted(maps.Keys(outcomes)))
		})
	}
}

func TestFullDiskRefusesOnlyGrowth(t *testing.T) {
	mounted, opened := openSyncedFile(t, 1)
	mounted.disk.FreeBytes = 0
	overwriteSectors(t, opened, 'b')
	_, err := opened.WriteAt([]byte{'c'}, 2*sectorBytes)
	assert.ErrorIs(t, err, vfs.ErrFull)
}

func TestKilledProcessCannotWriteAndCacheSurvives(t *testing.T) {
	mounted, opened := openSyncedFile(t, 1)
	overwriteSectors(t, opened, 'b')
	mounted.process.Kill()
	_, err := opened.WriteAt([]byte{'c'}, 0)
	assert.ErrorIs(t, err, errProcessKilled)
	assert.Equal(t, "bb", readSectors(mounted.disk))
}
