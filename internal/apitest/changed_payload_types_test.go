package apitest_test

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// base64Bytes has marshalers that agree with those of []byte.
type base64Bytes []byte

func (b base64Bytes) MarshalJSON() ([]byte, error) { return json.Marshal([]byte(b)) }

func (b *base64Bytes) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, (*[]byte)(b)) }

func TestBytesAreRefusedByUnmarshalerThatKeepsTheirBase64(t *testing.T) {
	type document[Content any] struct{ Content Content }
	_, node := startSingleNode(t, func(k *callkernel.Kernel) {
		callkernel.NewQuery[document[json.RawMessage], string]("payments", "raw").Handle(k,
			func(_ context.Context, _ *callkernel.Tx, request document[json.RawMessage]) (string, error) {
				return string(request.Content), nil
			})
		callkernel.NewQuery[document[base64Bytes], string]("payments", "base64").Handle(k,
			func(_ context.Context, _ *callkernel.Tx, request document[base64Bytes]) (string, error) {
				return string(request.Content), nil
			})
	})
	sendBytes := func(name string) (string, error) {
		return callkernel.NewQuery[document[[]byte], string]("payments", name).Run(t.Context(), node.Kernel, "key",
			document[[]byte]{[]byte("{}")})
	}
	_, err := sendBytes("raw")
	require.ErrorIs(t, err, callkernel.ErrInvalidPayload)
	content, err := sendBytes("base64")
	require.NoError(t, err)
	require.Equal(t, "{}", content)
}

type (
	firstSettlement struct{ Cents int }
	laterSettlement struct{ Cents, Fee int }
)

// startCallbackRun returns the token of a callback whose run waits for it, and then for release.
func startCallbackRun(t *testing.T, release *latch) (caller, callee *kerneltest.Node, id callkernel.CallID, token string) {
	tokens := make(chan string, 10)
	_, caller, callee = startPair(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		pending, err := callkernel.NewCallback[firstSettlement]("settled").Create(ctx, run, "create")
		if err != nil {
			return err
		}
		tokens <- pending.Token()
		if _, err = pending.Wait(ctx, "wait"); err != nil {
			return err
		}
		return release.blockAttempt(ctx, run, request)
	}))
	id = kerneltest.Call(caller, charge, 7)
	return caller, callee, id, receiveValue(t, tokens)
}

func TestWebhookIsRepeatedAfterItsTypeHasGainedField(t *testing.T) {
	release := newLatch()
	caller, callee, id, token := startCallbackRun(t, release)
	_, err := callkernel.NewCallback[firstSettlement]("settled").Complete(t.Context(), callee.Kernel, token, firstSettlement{500})
	require.NoError(t, err)
	requireRepetition := func() {
		later := callkernel.NewCallback[laterSettlement]("settled")
		isRepeated, err := later.Complete(t.Context(), callee.Kernel, token, laterSettlement{Cents: 500})
		require.NoError(t, err)
		require.True(t, isRepeated)
		_, err = later.Complete(t.Context(), callee.Kernel, token, laterSettlement{Cents: 500, Fee: 1})
		require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
	}
	requireRepetition()
	release.release()
	requireDone(t, caller, charge, id, 7)
	requireRepetition()
}

func TestDrainWaitsForKeyOfEndedCallback(t *testing.T) {
	ctx, booking, owner, removed := newRemovableCluster(t)
	settled, tokens := callkernel.NewCallback[int]("settled"), make(chan string, 10)
	startNode(booking)
	startNode(owner)
	startNode(removed, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		pending, err := settled.Create(ctx, run, "create")
		if err == nil {
			tokens <- pending.Token()
			_, err = pending.Wait(ctx, "wait")
		}
		return err
	}))
	id := kerneltest.Call(booking, charge, 7, callkernel.WithAnyInstance())
	_, err := settled.Complete(ctx, removed.Kernel, receiveValue(t, tokens), 500)
	require.NoError(t, err)
	requireDone(t, booking, charge, id, 7)
	require.ErrorContains(t, removed.Kernel.Drain(ctx), "keys that have not expired")
	require.NoError(t, removed.Kernel.DrainAndAbandonKeys(ctx))
}
