package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// FuzzRequestFrames checks that a request that is accepted has its trailer within its payload, and survives a round trip.
func FuzzRequestFrames(f *testing.F) {
	for kind := kindSubmit; kind <= kindQuery; kind++ {
		sample := request{
			id: 300, kind: kind, instance: "trucks.1", callID: base.CallID{Epoch: 1, Counter: 2}, condition: record.WaitCondition{MinRevision: 3},
		}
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

func TestReadCarriesItsCondition(t *testing.T) {
	for _, condition := range []record.WaitCondition{
		{MinRevision: 3},
		{Kind: record.WaitForResult, MinRevision: 3, Method: base.MethodName{Service: "trucks", Name: "book"}},
		{Kind: record.WaitForCancel, MinRevision: 3, Cancel: base.CancelID{Number: 2, Token: 7}},
	} {
		sent := request{kind: kindRead, instance: "trucks.1", condition: condition}
		received, err := decodeRequest(sent.encode())
		require.NoError(t, err)
		require.Equal(t, condition, received.condition)
	}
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

func TestSubmitAwaitsResultUnlessItHasATrailer(t *testing.T) {
	for trailerBytes, expected := range []bool{true, false} {
		sent := request{kind: kindSubmit, instance: "trucks.1", awaitsResult: true}
		sent.call.Payload, sent.call.TrailerBytes = []byte("payload"), trailerBytes
		received, err := decodeRequest(sent.encode())
		require.NoError(t, err)
		require.Equal(t, expected, received.awaitsResult)
		require.Equal(t, sent.call, received.call)
	}
}
