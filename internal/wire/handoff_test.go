package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

func TestShardReportKeepsReleasedShards(t *testing.T) {
	for _, hasKeys := range []bool{false, true} {
		sent := &ShardReport{Nonce: 14, Held: directory.ShardSet{1}, Released: directory.ShardSet{2, 128}, HasKeys: hasKeys}
		encoder, received := sent.codeFields(binenc.NewEncoder(nil)), newInfrequentMessage(sent.getKind())
		decoder := received.codeFields(binenc.NewDecoder(encoder.Buffer()))
		require.NoError(t, decoder.Err())
		require.Equal(t, sent, received)
	}
}
