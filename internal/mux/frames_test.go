package mux

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// FuzzFrames checks that a frame is either refused as malformed, or decodes to a value that survives a round trip.
func FuzzFrames(f *testing.F) {
	f.Add(offerFrame[:])
	f.Add(appendDataFrame(nil, 300, []byte("content")))
	for _, kind := range []frameKind{kindHandshakeReply, kindOpen, kindAccept, kindClose, kindLocate, kindLocation} {
		f.Add(controlFrame{
			kind: kind, node: "a", service: "b", isMovable: true, streamID: 300, from: "c", to: "d", term: 7, target: "e", reason: "f",
			usesLocks: true, expectedID: 9,
		}.encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if content := GetStreamContent(data); !IsMultiplexed(data) {
			require.Equal(t, data, content)
			return
		}
		if err := checkRoundTrip(t, data); err != nil {
			require.Equal(t, base.CodeMalformedFrame, base.GetCode(err))
		}
	})
}

// checkRoundTrip returns the error of decoding data.
func checkRoundTrip(t *testing.T, data []byte) error {
	t.Helper()
	if frameKind(data[0]) == kindData {
		streamID, content, err := decodeDataFrame(data)
		if err != nil {
			return err
		}
		secondID, secondContent, err := decodeDataFrame(appendDataFrame(nil, streamID, content))
		require.NoError(t, err)
		require.Equal(t, streamID, secondID)
		require.Equal(t, content, secondContent)
		return nil
	}
	first, err := decodeControlFrame(data)
	if err != nil {
		return err
	}
	second, err := decodeControlFrame(first.encode())
	require.NoError(t, err)
	require.Equal(t, first, second)
	return nil
}
