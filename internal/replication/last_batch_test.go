package replication

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

type memoryRestartProof struct{ synced, pending uint64 }

func (p *memoryRestartProof) LoadChecksums() (synced, pending uint64) { return p.synced, p.pending }
func (p *memoryRestartProof) StorePendingChecksum(checksum uint64)    { p.pending = checksum }
func (p *memoryRestartProof) StoreSyncedChecksum(checksum uint64)     { p.synced = checksum }
func (*memoryRestartProof) Close() error                              { return nil }

func openProvedLog(t *testing.T, proof *memoryRestartProof, first, second []byte) base.Code {
	t.Helper()
	_, err := openLog(t, first, func(options *Options) {
		options.Environment.OpenRestartProof = func(_, _ string) (base.RestartProof, error) { return proof, nil }
		require.NoError(t, os.WriteFile(filepath.Join(options.LogDirectory, logFileNames[1]), second, 0o600))
	})
	return base.GetCode(err)
}

func TestRestartProofTellsDamagedLastBatchFromTornOne(t *testing.T) {
	batches := listStateBatches(1, soleVoterConfiguration, soleVoterConfiguration)
	prefix, previousChecksum := buildLinkedLogFile(11, 0, batches[:2])
	content, lastChecksum := buildLinkedLogFile(11, 0, batches)
	proof := &memoryRestartProof{lastChecksum, lastChecksum} // Each refusal must keep it.
	for offset := len(prefix); offset < len(content); offset += 7 {
		require.Equal(t, base.CodeCorrupt, openProvedLog(t, proof, flipBit(content, offset), nil), "offset %d", offset)
		require.Empty(t, openProvedLog(t, &memoryRestartProof{previousChecksum, lastChecksum}, flipBit(content, offset), nil), "offset %d", offset)
	}
	rotated, rotatedChecksum := buildLinkedLogFile(12, lastChecksum, listStateBatches(2))
	require.Equal(t, base.CodeCorrupt, openProvedLog(t, &memoryRestartProof{rotatedChecksum, rotatedChecksum}, content, flipBit(rotated, 0)))
}

// syncRecorder is a file system that records which writes to the log a sync has followed.
type syncRecorder struct {
	base.FileSystem
	syncedWrites sync.Map // From the offset to the data.
}

type syncRecorderFile struct {
	base.LogFile
	recorder *syncRecorder
	writes   map[int64]string
}

func (r *syncRecorder) CreateLogFile(path string) (base.LogFile, error) {
	file, err := r.FileSystem.CreateLogFile(path)
	return &syncRecorderFile{file, r, map[int64]string{}}, err
}

func (f *syncRecorderFile) WriteAt(data []byte, offset int64) (int, error) {
	f.writes[offset] = string(data)
	return f.LogFile.WriteAt(data, offset)
}

func (f *syncRecorderFile) Sync() error {
	for offset, data := range f.writes {
		f.recorder.syncedWrites.Store(offset, data)
	}
	return f.LogFile.Sync()
}

// After a failed sync, the last batch can be in the page cache alone, and another sync without a write would not store it.
func TestOpenWritesAndSyncsLastBatchAgain(t *testing.T) {
	batches := listStateBatches(1, sampleConfiguration, sampleConfiguration)
	content, offset := buildLogFile(batches...), len(buildLogFile(batches[:2]...))
	recorder := &syncRecorder{}
	_, err := openLog(t, content, func(options *Options) {
		recorder.FileSystem, options.Environment.FileSystem = options.Environment.FileSystem, recorder
	})
	require.NoError(t, err)
	synced, _ := recorder.syncedWrites.Load(int64(offset))
	require.Equal(t, string(content[offset:]), synced)
}
