package replication

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

func TestSelectionIsBoundedOnceDecompressed(t *testing.T) {
	const changeBytes, changeCount, sliceBytes = 256 << 10, 100, 64 << 10
	var log memoryLog
	for range changeCount {
		parts, _ := splitChange(make([]byte, changeBytes), pagefile.WholeChanges, 64<<10, nil)
		for _, part := range parts {
			log.appendEntries([]*raftpb.Entry{newEntry(position{Term: 1, Index: log.getLastIndex() + 1}, false, part.GetData())})
		}
	}
	appliedCount := 0
	for after := uint64(0); after < log.getLastIndex(); {
		entries := log.selectEntries(after, log.getLastIndex(), math.MaxInt, sliceBytes)
		changes, err := new(changeAssembler).addEntries(entries)
		require.NoError(t, err)
		require.LessOrEqual(t, len(changes)*changeBytes, maxCompressionRatio*sliceBytes+changeBytes)
		for _, change := range changes {
			require.Len(t, change.Changes, changeBytes)
		}
		after, appliedCount = after+uint64(len(entries)), appliedCount+len(changes)
	}
	require.Equal(t, changeCount, appliedCount)
}

func TestFrameWithTooManyEntriesIsRefused(t *testing.T) {
	entries := make([]*raftpb.Entry, 200_000)
	entries[0] = newEntry(position{Term: 1, Index: 1}, false, nil)
	encoder := binenc.NewEncoder(nil)
	codeEntries(&encoder, &entries)
	decoder := binenc.NewFrameDecoder(encoder.Buffer())
	codeEntries(&decoder, &entries)
	require.ErrorContains(t, decoder.Err(), "with a list of 200000 elements")
}

// encodeAppend returns a message with entryCount entries, each with data.
func encodeAppend(entryCount int, hasConfiguration bool, data []byte) []byte {
	raftMessage, entry := newRaftMessage(raftFields{messageType: raftpb.MsgApp, term: 1}), newEntry(position{Term: 1, Index: 1}, hasConfiguration, data)
	raftMessage.Entries = slices.Repeat([]*raftpb.Entry{entry}, entryCount)
	return encodeMessage(&message{Kind: kindRaft, Instance: "payments.0", Raft: raftMessage})
}

func encodeHello(version uint64) []byte {
	return encodeMessage(&message{Kind: kindHello, Hello: hello{Version: version, Service: "payments", ProcessID: 1}})
}

// emptyChange is an element of ConfChangeV2.Changes.
const emptyChange = "\x12\x00"

func TestFirstFrameWithTooManyEntriesIsRefused(t *testing.T) {
	frame := append(encodeHello(protocolVersion-1), encodeAppend(200_000, false, nil)...)
	require.ErrorContains(t, new(Node).handleFirstFrame(nil, frame), "with a list of 200000 elements")
}

func TestOversizedConfigurationIsNotDecoded(t *testing.T) {
	change, _, isValid := parseConfiguration(newEntry(position{Term: 1, Index: 1}, true, bytes.Repeat([]byte(emptyChange), maxConfigurationBytes)))
	require.False(t, isValid)
	require.Zero(t, len(change.GetChanges())) //nolint:testifylint // Empty would print every element.
}
