package forwarding

import (
	"context"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestSubmitCarriesEveryFieldOfItsCall(t *testing.T) {
	sent := request{kind: kindSubmit, instance: "trucks.1", awaitsResult: true, startTime: processTime{1, -time.Second}, call: protocol.CallRequest{
		Method: base.MethodName{Service: "trucks", Name: "book"}, Payload: []byte("payload"), TrailerBytes: 2, Fingerprints: []uint64{3},
		RoutingKey: "routing", SameInstanceAs: base.CallID{Epoch: 1, Counter: 2}, IdempotencyKey: "idempotency", OrderingKey: "ordering",
		Metadata: map[string]string{"a": "b"}, Labels: map[string]string{"c": "d"}, Start: protocol.NewAbsoluteTime(time.Unix(4, 0)),
		Deadline: protocol.NewRelativeTime(time.Second), Detached: true, IsCompensation: true, Compensates: base.CallID{Epoch: 5, Counter: 6},
		RequiresResultHook: true, FieldHashes: []byte{8}, MayRepeat: true, IsAwaitedByRedrive: true,
		Submitter: base.CallID{Epoch: 9, Counter: 10}, Instance: "trucks.2", Precedence: wire.Precedence{Priority: -2, FairnessKey: "tenant"},
	}}
	for field, value := range reflect.ValueOf(sent.call).Fields() {
		isLocal := slices.Contains([]string{
			"AllowsAnyInstance", "TimeoutExcludesQueue", "HasPriority", "submitTime", "hasSubmitTime", "IgnoresBacklogLimit",
		}, field.Name)
		require.Equal(t, isLocal, value.IsZero(), "the sample must set field %s", field.Name)
	}
	for _, instance := range []string{sent.call.Instance, ""} {
		sent.call.Instance = instance
		received, err := decodeRequest(sent.encode())
		require.NoError(t, err)
		require.Equal(t, sent, received)
	}
}

// The decoder treats an unassigned kind as that of wire version 5 treats kindSubmitToInstance.
func TestEarlierReleaseDecodesSubmitToInstanceAsAnUnknownKind(t *testing.T) {
	const kindOffset, unassignedKind = 1, 100
	sent := request{id: 7, kind: kindSubmit, call: protocol.CallRequest{Payload: []byte("payload"), Instance: protocol.AllInstances}}
	frame := sent.encode()
	require.EqualValues(t, kindSubmitToInstance, frame[kindOffset])
	frame[kindOffset] = unassignedKind
	received, err := decodeRequest(frame)
	require.NoError(t, err)
	require.Equal(t, request{id: 7, kind: unassignedKind}, received)
}

func TestNoErrorDeniesPossibleCommit(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, code := range []base.Code{base.CodeMoved, base.CodeStopped, base.CodeFenced, base.CodeDiskFull, base.CodeBacklogFull, base.CodeNotReady} {
		cause := base.Errorf(code, "cause")
		err := convertRequestError(t.Context(), cause, true)
		require.Equal(t, base.CodeCommitUnknown, base.GetCode(err))
		require.NotErrorIs(t, err, cause)
		err = convertRequestError(ended, cause, true)
		require.ErrorIs(t, err, context.Canceled)
		require.NotErrorIs(t, err, cause)
	}
	refusal, conflict := base.Errorf(base.CodeBacklogFull, "cause"), base.Errorf(base.CodeIdempotencyConflict, "cause")
	require.Same(t, refusal, convertRequestError(t.Context(), refusal, false))
	require.Same(t, conflict, convertRequestError(t.Context(), conflict, true))
}
