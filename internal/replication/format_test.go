package replication

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/system"
)

var writesFixture = flag.Bool("write-fixture", false, "rewrite the fixtures of the current log and protocol versions")

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var sampleConfiguration = configuration{
	Index: 4, GroupID: 0x1111, Continuation: 1, Lineage: 0x2222, GrowthID: 0x8888,
	Members: []member{{Node: "a", IsVoter: true, WasVoter: true}, {Node: "b", IsVoter: true}, {Node: "c"}},
}

func listSampleEntries() []*raftpb.Entry {
	encoder := binenc.NewEncoder(nil)
	codeConfiguration(&encoder, &sampleConfiguration)
	change, _ := proto.MarshalOptions{Deterministic: true}.Marshal(&raftpb.ConfChangeV2{Context: encoder.Buffer()})
	return []*raftpb.Entry{
		newEntry(position{2, 6}, false, []byte{isFirstPart, 'x'}), newEntry(position{2, 7}, false, []byte{isLastPart, 'y'}),
		newEntry(position{3, 8}, false, nil), newEntry(position{3, 9}, true, change),
	}
}

// listSampleBatches has every kind of record.
func listSampleBatches() [][]byte { return listSampleBatchesOfVersion(logVersion) }

func listSampleBatchesOfVersion(version uint64) (batches [][]byte) {
	state := durableState{
		Term: 3, Vote: getRaftID("b"), LowerBound: position{2, 7}, Starts: startTable{{"a", start{2, 0x3333}}}, Configuration: sampleConfiguration,
		HasHistory: true, IsConfirmed: version >= 2, Durable: Version{Index: 5, Checksum: 0x4444},
	}
	for _, records := range [][]logRecord{
		{
			{Kind: recordHeader, Header: logHeader{Version: version, Sequence: 1, Service: "payments", Name: "a"}, Nonce: 0x5555},
			{Kind: recordState, Instance: "kept", State: state}, {Kind: recordBase, Instance: "kept", Base: position{2, 5}},
			{Kind: recordState, Instance: "removed", State: state},
		},
		{{Kind: recordOpen, Nonce: 0x6666}, {Kind: recordCheckpoint}, {Kind: recordRemoval, Instance: "removed"}},
		{{Kind: recordEntries, Instance: "kept", Entries: listSampleEntries()}, {Kind: recordCommit, Instance: "kept", CommitIndex: 8}},
	} {
		encoder := binenc.NewEncoder(nil)
		for index := range records {
			codeRecord(&encoder, &records[index])
		}
		batches = append(batches, encoder.Buffer())
	}
	return batches
}

func buildLogFile(batches ...[]byte) []byte {
	content, _ := buildLinkedLogFile(0x8888, 0, batches)
	return content
}

// buildLinkedLogFile continues from checksum, and also returns that of the last batch.
func buildLinkedLogFile(fileID, checksum uint64, batches [][]byte) (content []byte, lastChecksum uint64) {
	for _, records := range batches {
		batch := append(make([]byte, batchHeaderBytes), records...)
		checksum = sealBatch(batch, checksum, fileID)
		content = append(content, batch...)
	}
	return content, checksum
}

// listSampleMessages has every kind of message.
func listSampleMessages() []message {
	appendMessage := newRaftMessage(raftFields{messageType: raftpb.MsgApp, term: 3, logTerm: 2, index: 5, commit: 5})
	appendMessage.Entries = listSampleEntries()
	periods, starts := []unresponsivePeriod{{"c", 2e9, true}}, startTable{{"b", start{3, 0x9999}}}
	messages := []message{
		{Kind: kindHello, Hello: hello{Version: protocolVersion, Service: "payments", ProcessID: 0x7777}},
		{Kind: kindPing, PingedAt: 7}, {Kind: kindPong, PingedAt: 7},
		{Kind: kindRaft, Raft: appendMessage},
		{Kind: kindRaft, Raft: newRaftMessage(raftFields{messageType: raftpb.MsgAppResp, term: 3, index: 9, rejectHint: 4, isRejected: true})},
		{
			Kind: kindRaft, Raft: newRaftMessage(raftFields{messageType: raftpb.MsgHeartbeat, term: 3}),
			Heartbeat: heartbeat{IsPeriodic: true, CanRun: true, HasData: true, TrimIndex: 5, Timeout: 1e9, UnresponsivePeriods: periods},
		},
		{Kind: kindReport, Report: report{
			Term: 3, Last: position{3, 9}, HasData: true, StreamID: 1, PieceCount: 2, IsWriting: true, HasProof: true, UnresponsivePeriods: periods,
		}},
		{Kind: kindSnapshotPiece, Piece: &snapshotPiece{
			Term: 3, StreamID: 1, Number: 2, Entries: listSampleEntries(), Pages: []byte("pages"), Base: position{3, 9},
			End: &snapshotEnd{Checksum: 0x4444, Size: 5, RecoveryTarget: position{3, 9}, Configuration: sampleConfiguration, Starts: starts},
		}},
		{Kind: kindQuery},
		{Kind: kindReply, Reply: &reply{
			QueryID: 0x3333, HasHistory: true, Term: 3, Last: position{3, 9}, Configuration: sampleConfiguration, ProposedVoters: []string{"c"},
		}},
	}
	messages = append(messages, message{Kind: kindQuiescent})
	for index := range messages {
		if m := &messages[index]; m.belongsToGroup() {
			m.Instance, m.Lineage, m.Start, m.SoleVoterIndex, m.GrowthID = "kept", 0x2222, start{2, 0x3333}, 1, 0x8888
		}
	}
	return messages
}

func encodeMessage(m *message) []byte {
	encoder := binenc.NewEncoder(nil)
	codeMessage(&encoder, m)
	return encoder.Buffer()
}

// readFixture returns the lines of a hexadecimal file, which -write-fixture first replaces with current, unless b70e4a4 wrote it.
func readFixture(t *testing.T, format string, version uint64, current [][]byte) (stored [][]byte) {
	path := filepath.Join("testdata", fmt.Sprintf("%s-version-%d.hex", format, version))
	if *writesFixture && version > 1 {
		var text string
		for _, line := range current {
			text += hex.EncodeToString(line) + "\n"
		}
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	}
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range strings.FieldsSeq(string(text)) {
		decoded, err := hex.DecodeString(line)
		require.NoError(t, err)
		stored = append(stored, decoded)
	}
	return stored
}

// unresponsiveNetwork has no peer.
type unresponsiveNetwork struct{ base.Network }

func (unresponsiveNetwork) Listen(string, base.NetworkHandler) error { return nil }
func (unresponsiveNetwork) Dial(string, string)                      {}
func (unresponsiveNetwork) Close() error                             { return nil }

// openLog opens node a of service payments on a log with content.
func openLog(t testing.TB, content []byte, edit func(*Options)) (*Node, error) {
	directory, environment := t.TempDir(), system.GetEnvironment(t.Context())
	require.NoError(t, os.WriteFile(filepath.Join(directory, logFileNames[0]), content, 0o600))
	options := Options{
		Name: "a", Service: "payments", Environment: environment, Logger: slog.New(slog.DiscardHandler), Network: unresponsiveNetwork{},
		LogDirectory: directory, Notify: func() {}, Limits: base.NewDefaultLimits().Replication,
		Storage: NewFileStorage(environment, func(string) string { return filepath.Join(directory, "replica.db") }),
	}
	if edit != nil {
		edit(&options)
	}
	node, err := Open(options)
	if err == nil {
		t.Cleanup(func() { assert.NoError(t, node.Close()) })
	}
	return node, err
}

func TestLogFixturesOpen(t *testing.T) {
	for version := uint64(oldestLogVersion); version <= logVersion; version++ {
		batches := listSampleBatchesOfVersion(version)
		if version >= 2 {
			batches[1] = padBatch(batches[1], int64(len(buildLogFile(batches[0]))+batchHeaderBytes), 512)
		}
		current := buildLogFile(batches...)
		stored := readFixture(t, "log", version, [][]byte{current})[0]
		assert.Equal(t, stored, current, "the format has changed without a new logVersion")

		var directory string
		node, err := openLog(t, stored, func(options *Options) { directory = options.LogDirectory })
		require.NoError(t, err)
		statuses := node.ListStatuses()
		require.Len(t, statuses, 1)
		status := statuses[0]
		assert.Equal(t, "kept", status.Instance)
		assert.Equal(t, []uint64{3, 3, 9, 8}, []uint64{status.Term, status.LastTerm, status.LastIndex, status.CommitIndex})
		assert.Equal(t, []MemberStatus{{Node: "a", IsVoter: true}, {Node: "b", IsVoter: true}, {Node: "c"}}, status.Members)
		assert.Contains(t, status.Problem, "waits until b can confirm")

		// An older build must meet the new version before any record that it would misread.
		require.NoError(t, node.Close())
		continued, err := os.ReadFile(filepath.Join(directory, logFileNames[0]))
		require.NoError(t, err)
		assert.Equal(t, stored, continued[:len(stored)])
		assert.Equal(t, []byte{byte(recordHeader), logVersion}, continued[len(stored)+batchHeaderBytes:][:2])
	}
}

func TestBatchesEndWithABlock(t *testing.T) {
	var directory string
	content := buildLogFile(listSampleBatchesOfVersion(oldestLogVersion)...)
	for range 3 {
		node, err := openLog(t, content, func(options *Options) {
			directory = cmp.Or(directory, options.LogDirectory)
			options.LogDirectory = directory
		})
		require.NoError(t, err)
		require.NoError(t, node.Close())
	}
	opened, err := system.NewFileSystem(base.FileHooks{}).CreateLogFile(filepath.Join(directory, logFileNames[0]))
	require.NoError(t, err)
	defer opened.Close()
	file, batchCount := logFile{LogFile: opened}, 0
	file.size, err = opened.Size()
	require.NoError(t, err)
	for records, _ := file.readBatch(); records != nil; records, _ = file.readBatch() {
		if file.offset > int64(len(content)) {
			batchCount++
			assert.Zero(t, file.offset%int64(file.GetBlockBytes()))
		}
	}
	assert.GreaterOrEqual(t, batchCount, 3)
}

func TestMessageFixturesDecode(t *testing.T) {
	var current [][]byte
	for _, m := range listSampleMessages() {
		current = append(current, encodeMessage(&m))
	}
	stored := readFixture(t, "messages", protocolVersion, current)
	assert.Equal(t, stored, current, "the format has changed without a new protocolVersion")
	for index, expected := range listSampleMessages() {
		var decoded message
		decoder := binenc.NewDecoder(stored[index])
		require.NoError(t, decodeMessage(&decoder, &decoded))
		assert.True(t, proto.Equal(expected.Raft, decoded.Raft))
		assert.Equal(t, stored[index], encodeMessage(&decoded))
	}
}

func TestEveryDamagedByteEndsTheLogBeforeItsBatch(t *testing.T) {
	batches := listSampleBatches()
	content, lastBatchOffset := buildLogFile(batches...), len(buildLogFile(batches[:2]...))
	for offset := lastBatchOffset; offset < len(content); offset += 7 {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 0x10
		node, err := openLog(t, damaged, nil)
		require.NoError(t, err)
		status, _ := node.GetStatus("kept")
		require.EqualValues(t, 5, status.LastIndex, "offset %d", offset)
	}
}

func TestBatchFromEarlierUseOfTheFileIsIgnored(t *testing.T) {
	batches := listSampleBatches()
	earlier := buildLogFile(batches...)
	batches[1] = slices.Clone(batches[1])
	batches[1][1]++ // The nonce of recordOpen.
	node, err := openLog(t, append(buildLogFile(batches[:2]...), earlier[len(buildLogFile(batches[:2]...)):]...), nil)
	require.NoError(t, err)
	status, _ := node.GetStatus("kept")
	assert.EqualValues(t, 5, status.LastIndex)
}

func TestForeignLogIsRefusedUnchanged(t *testing.T) {
	content := buildLogFile(listSampleBatches()...)
	newer := listSampleBatches()[0]
	newer[1]++ // The version of recordHeader.
	for name, c := range map[string]struct {
		content  []byte
		edit     func(*Options)
		code     base.Code
		expected string
	}{
		"other node":    {content, func(o *Options) { o.Name = "b" }, base.CodeWrongDatabase, `node "a" of service "payments", not to node "b"`},
		"other service": {content, func(o *Options) { o.Service = "trucks" }, base.CodeWrongDatabase, `not to node "a" of service "trucks"`},
		"newer version": {buildLogFile(newer), func(*Options) {}, base.CodeUnsupportedVersion, "its version is 3"},
	} {
		t.Run(name, func(t *testing.T) {
			var directory string
			_, err := openLog(t, c.content, func(options *Options) {
				directory = options.LogDirectory
				c.edit(options)
			})
			assert.Equal(t, c.code, base.GetCode(err))
			require.ErrorContains(t, err, c.expected)
			after, err := os.ReadFile(filepath.Join(directory, logFileNames[0]))
			require.NoError(t, err)
			assert.Equal(t, c.content, after)
		})
	}
}

func TestSecondNodeCannotOpenTheLog(t *testing.T) {
	var directory string
	_, err := openLog(t, nil, func(options *Options) { directory = options.LogDirectory })
	require.NoError(t, err)
	_, err = openLog(t, nil, func(options *Options) { options.LogDirectory = directory })
	assert.Equal(t, base.CodeDatabaseLocked, base.GetCode(err))
}

func TestChangesAreSplitAndJoined(t *testing.T) {
	const chunkBytes = 4
	var assembler changeAssembler
	abandoned, _ := splitChange([]byte("never completed"), pagefile.WholeChanges, chunkBytes, nil)
	for _, data := range []string{"a", "four", "fives", "exactly twel"} {
		entries, _ := splitChange([]byte(data), pagefile.WholeChanges, chunkBytes, nil)
		assert.Len(t, entries, (len(data)+chunkBytes-1)/chunkBytes)
		changes, err := assembler.addEntries(slices.Concat(abandoned[:2], []*raftpb.Entry{{}}, entries))
		require.NoError(t, err)
		require.Len(t, changes, 1)
		assert.Equal(t, data, string(changes[0].Changes))
	}
}

func TestLargePartsAreCompressedIfThatShrinksThem(t *testing.T) {
	const chunkBytes = 2 * minCompressedBytes
	data := make([]byte, 3*chunkBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[chunkBytes : 2*chunkBytes])
	entries, _ := splitChange(data, pagefile.WholeChanges, chunkBytes, nil)
	var flags []byte
	for _, entry := range entries {
		flags = append(flags, entry.GetData()[0])
	}
	assert.Equal(t, []byte{isFirstPart | isCompressed, 0, isCompressed, isLastPart}, flags)

	var assembler changeAssembler
	_, err := assembler.addEntries(entries[:2])
	require.NoError(t, err)
	changes, err := assembler.addEntries(entries[2:])
	require.NoError(t, err)
	assert.Equal(t, []Change{{Changes: data}}, changes)

	entries[0].Data = entries[0].Data[:len(entries[0].Data)-1]
	_, err = assembler.addEntries(entries)
	assert.Equal(t, base.CodeCorrupt, base.GetCode(err))
}
