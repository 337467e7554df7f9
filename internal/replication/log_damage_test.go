package replication

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

var soleVoterConfiguration = configuration{Index: 1, GroupID: 0x1111, Lineage: 0x2222, Members: []member{{Node: "a", IsVoter: true}}}

func encodeRecord(record logRecord) []byte {
	encoder := binenc.NewEncoder(nil)
	codeRecord(&encoder, &record)
	return encoder.Buffer()
}

// listStateBatches returns a header batch, and a batch with the state of one group for each of configurations.
func listStateBatches(sequence uint64, configurations ...configuration) [][]byte {
	header := logHeader{Version: logVersion, Sequence: sequence, Service: "payments", Name: "a"}
	batches := [][]byte{encodeRecord(logRecord{Kind: recordHeader, Header: header})}
	for _, c := range configurations {
		state := durableState{Term: 1, Configuration: c, HasHistory: true}
		batches = append(batches, encodeRecord(logRecord{Kind: recordState, Instance: "kept", State: state}))
	}
	return batches
}

func flipBit(content []byte, offset int) []byte {
	damaged := bytes.Clone(content)
	damaged[offset] ^= 0x10
	return damaged
}

func TestSoleVoterRefusesDamageBeforeTheLastBatch(t *testing.T) {
	batches := listStateBatches(1, sampleConfiguration, soleVoterConfiguration, soleVoterConfiguration)
	content, lastBatchOffset := buildLogFile(batches...), len(buildLogFile(batches[:3]...))
	cases := [][]byte{slices.Concat(make([]byte, lastBatchOffset), content[lastBatchOffset:])}
	for offset := 0; offset < lastBatchOffset; offset += 3 {
		cases = append(cases, flipBit(content, offset))
	}
	for index, damaged := range cases {
		var directory string
		_, err := openLog(t, damaged, func(options *Options) { directory = options.LogDirectory })
		require.Equal(t, base.CodeCorrupt, base.GetCode(err), "case %d", index)
		after, err := os.ReadFile(filepath.Join(directory, logFileNames[0]))
		require.NoError(t, err)
		require.Equal(t, damaged, after)
	}
	for offset := lastBatchOffset; offset < len(content); offset += 7 {
		_, err := openLog(t, flipBit(content, offset), nil)
		require.NoError(t, err, "offset %d", offset)
	}
}

func TestReplicaWithOtherVotersDiscardsBatchesAfterDamage(t *testing.T) {
	batches := listStateBatches(1, soleVoterConfiguration, soleVoterConfiguration, sampleConfiguration)
	batches = slices.Insert(batches, 3, bytes.Repeat(batches[2], 100))
	var directory string
	damaged := flipBit(buildLogFile(batches...), len(buildLogFile(batches[:2]...)))
	_, err := openLog(t, damaged, func(options *Options) { directory = options.LogDirectory })
	require.NoError(t, err)
	after, err := os.ReadFile(filepath.Join(directory, logFileNames[0]))
	require.NoError(t, err)
	assert.False(t, bytes.Contains(after, batches[4]))
}

func TestSoleVoterTellsDamageFromTornRotation(t *testing.T) {
	sole, checkpoint := soleVoterConfiguration, encodeRecord(logRecord{Kind: recordCheckpoint})
	stale, _ := buildLinkedLogFile(11, 0, listStateBatches(1, sole, sole, sole, sole))
	older, checksum := buildLinkedLogFile(12, 0, append(listStateBatches(2, sole), checkpoint))
	newer, _ := buildLinkedLogFile(13, checksum, listStateBatches(3, sole))
	checkpointed, _ := buildLinkedLogFile(13, checksum, append(listStateBatches(3, sole), checkpoint))
	for name, c := range map[string]struct {
		first, second []byte
		expected      base.Code
	}{
		"stale batches after the end":     {slices.Concat(newer, stale[len(newer):]), older, ""},
		"torn header batch":               {slices.Concat(newer[:batchHeaderBytes], stale[batchHeaderBytes:]), older, ""},
		"damaged header batch":            {flipBit(newer, 0), older, base.CodeCorrupt},
		"older file is damaged":           {newer, flipBit(older, len(older)-1), base.CodeCorrupt},
		"obsolete older file is damaged":  {checkpointed, flipBit(older, len(older)-1), ""},
		"older file has a damaged header": {newer, flipBit(older, 0), base.CodeCorrupt},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := openLog(t, c.first, func(options *Options) {
				require.NoError(t, os.WriteFile(filepath.Join(options.LogDirectory, logFileNames[1]), c.second, 0o600))
			})
			assert.Equal(t, c.expected, base.GetCode(err), "%v", err)
		})
	}
}

// The records before the damage would let the node lead alone, on a database that has later commits.
func TestDamageDoesNotRestoreSoleVoter(t *testing.T) {
	forming := soleVoterConfiguration
	forming.IsForming = true
	for _, first := range []configuration{soleVoterConfiguration, forming} {
		batches := listStateBatches(1, first, first, sampleConfiguration)
		var directory string
		damaged := flipBit(buildLogFile(batches...), len(buildLogFile(batches[:2]...)))
		node, err := openLog(t, damaged, func(options *Options) { directory = options.LogDirectory })
		require.NoError(t, err)
		assert.Empty(t, node.ListStatuses())
		require.NoError(t, node.Close())

		node, err = openLog(t, nil, func(options *Options) { options.LogDirectory = directory })
		require.NoError(t, err)
		assert.Empty(t, node.ListStatuses())
	}
}

func TestLaterFileDecidesWhenBothHeadersAreDamaged(t *testing.T) {
	for name, c := range map[string]struct {
		earlier, later configuration
		expected       base.Code
	}{
		"group has grown":  {soleVoterConfiguration, sampleConfiguration, ""},
		"group was forced": {sampleConfiguration, soleVoterConfiguration, base.CodeCorrupt},
	} {
		t.Run(name, func(t *testing.T) {
			for _, fileID := range []uint64{12, math.MaxUint64} {
				older, checksum := buildLinkedLogFile(fileID, 0, listStateBatches(2, c.earlier))
				newer, _ := buildLinkedLogFile(fileID+1, checksum, listStateBatches(3, c.later))
				for _, files := range [][2][]byte{{older, newer}, {newer, older}} {
					_, err := openLog(t, flipBit(files[0], 0), func(options *Options) {
						require.NoError(t, os.WriteFile(filepath.Join(options.LogDirectory, logFileNames[1]), flipBit(files[1], 0), 0o600))
					})
					assert.Equal(t, c.expected, base.GetCode(err), "%v", err)
				}
			}
		})
	}
}
