package replication

import (
	"os"
	"path/filepath"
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
