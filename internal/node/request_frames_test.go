package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// FuzzRequestFrames checks that a request that is accepted has its trailer within its payload, and survives a round trip.
func FuzzRequestFrames(f *testing.F) {
	for kind := kindSubmit; kind <= kindQuery; kind++ {
		sample := request{id: 300, kind: kind, instance: "trucks.1", callID: base.CallID{Epoch: 1, Counter: 2}, minRevision: 3}
		sample.call.Method, sample.call.Payload, sample.call.TrailerBytes = base.MethodName{Service: "trucks", Name: "book"}, []byte("payload"), 2
		_, err := decodeRequest(sample.encode())
		require.NoError(f, err)
		f.Add(sample.encode())
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		first, err := decodeRequest(frame)
		if err != nil {
			return
		}
		require.LessOrEqual(t, uint(first.call.TrailerBytes), uint(len(first.call.Payload)))
		second, err := decodeRequest(first.encode())
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}

func FuzzResponseFrames(f *testing.F) {
	sample := response{err: base.Errorf(base.CodeMoved, "the instance has moved")}
	f.Add(sample.encode(1))
	sample.err, sample.call.State, sample.call.Response.Data = nil, base.StateDone, []byte("response")
	sample.call.CancelRanges = []record.CancelRange{{FirstNumber: 1, Token: 2}}
	f.Add(sample.encode(300))
	f.Fuzz(func(t *testing.T, frame []byte) {
		id, first, err := decodeResponse(frame)
		if err != nil {
			return
		}
		secondID, second, err := decodeResponse(first.encode(id))
		require.NoError(t, err)
		require.Equal(t, id, secondID)
		require.Equal(t, first, second)
	})
}
