package replication

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// FuzzLogRecords gives the records a valid checksum, so that they reach the decoder and the groups.
func FuzzLogRecords(f *testing.F) {
	batches := listSampleBatches()
	f.Add(batches[1])
	f.Add(batches[2])
	f.Add(batches[0])
	f.Fuzz(func(t *testing.T, records []byte) {
		node, err := openLog(t, buildLogFile(batches[0], records), nil)
		if err != nil {
			assert.Contains(t, []base.Code{base.CodeCorrupt, base.CodeUnsupportedVersion}, base.GetCode(err))
			return
		}
		for _, status := range node.ListStatuses() {
			assert.LessOrEqual(t, status.CommitIndex, status.LastIndex)
		}
	})
}

func FuzzFrames(f *testing.F) {
	for _, m := range listSampleMessages() {
		f.Add(encodeMessage(&m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var first, second message
		decoder := binenc.NewDecoder(frame)
		if err := decodeMessage(&decoder, &first); err != nil {
			assert.Equal(t, base.CodeMalformedFrame, base.GetCode(err))
			return
		}
		encoded := encodeMessage(&first)
		decoder = binenc.NewDecoder(encoded)
		require.NoError(t, decodeMessage(&decoder, &second))
		assert.Equal(t, encoded, encodeMessage(&second))
	})
}

// FuzzSnapshots edits a real snapshot and adds a change. It must be refused unless its content is unchanged.
func FuzzSnapshots(f *testing.F) {
	f.Add(uint16(0), []byte{}, []byte{})
	f.Add(uint16(16), []byte{2}, []byte{})
	f.Add(uint16(200), []byte{1, 2, 3}, []byte{isFirstPart | isLastPart, 1, 2, 3})
	f.Fuzz(func(t *testing.T, offset uint16, edit, entry []byte) {
		directory := t.TempDir()
		storage := NewFileStorage(system.GetEnvironment(t.Context()), func(instance string) string { return filepath.Join(directory, instance) })
		version, original := readWholeSnapshot(t, storage, "source")
		pages := bytes.Clone(original)
		copy(pages[int(offset)%len(pages):], edit)

		writer, err := storage.CreateSnapshot("copy")
		require.NoError(t, err)
		received := new(installation)
		require.NoError(t, received.writePiece(writer, &snapshotPiece{Pages: pages}))
		if received.writePiece(writer, &snapshotPiece{Entries: []*raftpb.Entry{newEntry(position{1, 2}, false, entry)}}) != nil {
			require.NoError(t, writer.Abort())
			return
		}
		installed, err := writer.Install(version, int64(len(pages)))
		if err != nil {
			require.NotEqual(t, original, pages, "%v", err)
			return
		}
		defer installed.Close()
		if err := installed.FinishRecovery(); err != nil {
			require.NotEqual(t, original, pages, "%v", err)
			return
		}
		// The first 100 bytes and a page's trailer have fields that differ between replicas.
		const headerBytes, trailerBytes = 100, 32
		assert.Equal(t, original[headerBytes:len(pages)-trailerBytes], pages[headerBytes:len(pages)-trailerBytes])
	})
}

func readWholeSnapshot(t *testing.T, storage Storage, instance string) (Version, []byte) {
	source, err := storage.Open(instance, Version{})
	require.NoError(t, err)
	defer source.Close()
	require.NoError(t, source.Apply([]Change{{Index: 1}}))
	version, content, err := source.OpenSnapshot()
	require.NoError(t, err)
	pages := make([]byte, content.Size())
	_, err = content.ReadAt(pages, 0)
	require.NoError(t, err)
	return version, pages
}

func TestDamagedPageIsNotReadForSnapshot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "replica.db")
	opened, err := NewFileStorage(system.GetEnvironment(t.Context()), func(string) string { return path }).Open("damaged", Version{})
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, opened.FinishRecovery())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))

	_, snapshot, err := opened.OpenSnapshot()
	require.NoError(t, err)
	_, err = snapshot.ReadAt(make([]byte, snapshot.Size()), 0)
	assert.Equal(t, base.CodeCorrupt, base.GetCode(err))
}
