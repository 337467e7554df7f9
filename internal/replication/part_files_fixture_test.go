package replication

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// The fixture's first line is a log whose entries 10 and 11 are references, and its second line is their part file.
func TestReferenceFixtureYieldsItsParts(t *testing.T) {
	const version, fileID, fileName = 2, 0xaaaa, "parts-000000000000aaaa"
	parts := []string{string([]byte{isLarge | isFirstPart}) + "first slice", string([]byte{isLarge | isLastPart}) + "last slice"}
	record, partFile := logRecord{Kind: recordEntries, Instance: "kept"}, ""
	for index, part := range parts {
		reference := partReference{fileID: fileID, offset: uint64(len(partFile)), length: uint32(len(part)), checksum: xxhash.Sum64String(part)}
		record.Entries = append(record.Entries, newEntry(position{3, 10 + uint64(index)}, false, reference.encode(part[0])))
		partFile += part
	}
	encoder := binenc.NewEncoder(nil)
	codeRecord(&encoder, &record)
	current := [][]byte{buildLogFile(append(listSampleBatchesOfVersion(version), encoder.Buffer())...), []byte(partFile)}
	stored := readFixture(t, "references", version, current)
	require.Equal(t, stored, current, "the format has changed without a new logVersion")

	var path string
	node, err := openLog(t, stored[0], func(options *Options) {
		path = filepath.Join(options.LogDirectory, fileName)
		require.NoError(t, os.WriteFile(path, stored[1], 0o600))
	})
	require.NoError(t, err)
	getReferences := func() []*raftpb.Entry {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		log := &node.groupsByInstance["kept"].log
		return []*raftpb.Entry{log.getEntry(10), log.getEntry(11)}
	}
	entries := getReferences()
	require.NoError(t, node.loadParts(entries))
	assert.Equal(t, parts, []string{string(entries[0].GetData()), string(entries[1].GetData())})

	stored[1][len(stored[1])-1] ^= 1
	require.NoError(t, os.WriteFile(path, stored[1], 0o600))
	assert.Equal(t, base.CodeCorrupt, base.GetCode(node.loadParts(getReferences())))
}
