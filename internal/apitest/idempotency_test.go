package apitest_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// submitOrder calls a method whose request type is Req with key.
func submitOrder[Req any](caller *kerneltest.Node, key string, request Req) (callkernel.CallID, error) {
	return kerneltest.TryCall(caller, callkernel.NewMethod[Req, int]("payments", "order"), request, callkernel.WithIdempotencyKey(key))
}

// startShortRetention starts a caller whose callee is down.
func startShortRetention(t *testing.T) *kerneltest.Node {
	_, caller, _ := newPair(t)
	caller.Config.Retention = 20 * time.Millisecond
	startNode(caller)
	return caller
}

// expireOrder submits and cancels an order, and waits for the end of its retention.
func expireOrder[Req any](t *testing.T, caller *kerneltest.Node, key string, request Req) callkernel.CallID {
	id, err := submitOrder(caller, key, request)
	require.NoError(t, err)
	caller.Cancel(id)
	laterID := kerneltest.Call(caller, charge, 0)
	caller.Cancel(laterID)
	waitForExpiry(t, caller, laterID, func() {})
	return id
}

func TestRequestsThatDifferInZeroValuesConflictAfterRetention(t *testing.T) {
	type Limit struct{ Cents int }
	type account struct{ *Limit }
	caller := startShortRetention(t)
	for key, requests := range map[string][2]account{"nil first": {{}, {&Limit{}}}, "zero first": {{&Limit{}}, {}}} {
		expireOrder(t, caller, key, requests[0])
		_, err := submitOrder(caller, key, requests[1])
		require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict, key)
	}
	expireOrder[any](t, caller, "interface", struct{ Frozen bool }{})
	_, err := submitOrder[any](caller, "interface", struct{ Approved bool }{})
	require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
}

func TestRequestThatEarlierTypeCannotDecodeIsNoConflict(t *testing.T) {
	type renamedOrder struct {
		AmountCents int `callkernel:"formerly=Cents"`
	}
	caller := startShortRetention(t)
	_, err := submitOrder(caller, "key", renamedOrder{500})
	require.NoError(t, err)
	_, err = submitOrder(caller, "key", struct{ Cents int }{500})
	require.ErrorIs(t, err, callkernel.ErrCommitUnknown)
	require.NotErrorIs(t, err, callkernel.ErrIdempotencyConflict)
}

func TestResubmissionAfterRetentionIgnoresRemovedFields(t *testing.T) {
	type pallet struct{ Weight int }
	type firstPallet struct{ Weight, Height int }
	type firstOrder struct {
		Cents   int
		Note    string
		Pallets []firstPallet
	}
	type order struct {
		Amount  int `callkernel:"formerly=Cents"`
		Pallets []pallet
	}
	caller := startShortRetention(t)
	expected := expireOrder(t, caller, "key", firstOrder{500, "fragile", []firstPallet{{1, 2}, {3, 4}}})
	require.Equal(t, 1, caller.QueryInt("SELECT count(*) FROM callkernel_summaries"))
	id, err := submitOrder(caller, "key", order{500, []pallet{{1}, {3}}})
	require.NoError(t, err)
	require.Equal(t, expected, id)
	for _, other := range []order{
		{501, []pallet{{1}, {3}}}, {0, []pallet{{1}, {3}}}, {500, []pallet{{3}, {1}}}, {500, []pallet{{1}, {3}, {}}}, {500, []pallet{{}, {}}}, {500, nil},
	} {
		_, err = submitOrder(caller, "key", other)
		require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict, "%v", other)
	}
	_, err = submitOrder(caller, "key", struct{ UndeclaredName int }{})
	require.ErrorIs(t, err, callkernel.ErrCommitUnknown)
}

type sevenFields[T any] struct{ A, B, C, D, E, F, G T }

func requireSameCall[Req any](t *testing.T, caller *kerneltest.Node, expected callkernel.CallID, key string, request Req) {
	id, err := submitOrder(caller, key, request)
	require.NoError(t, err)
	require.Equal(t, expected, id)
}

func TestWideRequestMatchesAfterRetentionAndAChangeOfItsType(t *testing.T) {
	type wideOrder struct {
		Cents   int
		Details sevenFields[sevenFields[sevenFields[int]]]
	}
	type firstOrder struct {
		wideOrder

		Note string
	}
	caller, request := startShortRetention(t), wideOrder{Cents: 500}
	requireSameCall(t, caller, expireOrder(t, caller, "removed", firstOrder{request, "fragile"}), "removed", request)
	requireSameCall(t, caller, expireOrder(t, caller, "widened", struct{ Cents int }{500}), "widened", request)
	_, err := submitOrder(caller, "removed", wideOrder{Cents: 501})
	require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
}

func TestWrappedRequestMatchesAfterRetentionAndAnAddedField(t *testing.T) {
	caller := startShortRetention(t)
	expected := expireOrder(t, caller, "key", newOptional(struct{ Cents int }{500}))
	requireSameCall(t, caller, expected, "key", newOptional(struct{ Cents, Tax int }{Cents: 500}))
}

func TestRequestMatchesThePayloadThatAnEarlierReleaseEscaped(t *testing.T) {
	caller := startShortRetention(t)
	expected, err := submitOrder(caller, "key", json.RawMessage(`"\u003cid\u003e"`))
	require.NoError(t, err)
	requireSameCall(t, caller, expected, "key", "<id>")
	requireSameCall(t, caller, expected, "key", json.RawMessage(`"<id>"`))
}

func TestSummaryWithoutFieldHashesIsNoConflictAfterADeclaredRemoval(t *testing.T) {
	type reducedOrder struct {
		Cents int
		_     struct{} `callkernel:"removed=Note"`
	}
	caller := startShortRetention(t)
	expireOrder(t, caller, "key", map[string]any{"Cents": 500, "Note": "fragile"}) // A map has one hash, like any request of format 6.
	_, err := submitOrder(caller, "key", reducedOrder{Cents: 500})
	require.ErrorIs(t, err, callkernel.ErrCommitUnknown)
}

// hashedLimit stands for a request of database format 6: its summary has the fingerprint of a struct without set fields, and no field hashes.
type hashedLimit map[string][]struct{}

func TestSummaryWithoutFieldHashesNeverGuesses(t *testing.T) {
	type Limit struct{ Cents int }
	type account struct{ *Limit }
	caller := startShortRetention(t)
	expireOrder(t, caller, "removed", map[string]any{"Cents": 500, "Note": "fragile"})
	_, err := submitOrder(caller, "removed", Limit{500})
	require.ErrorIs(t, err, callkernel.ErrCommitUnknown)

	expected := expireOrder(t, caller, "embedded", hashedLimit{})
	requireSameCall(t, caller, expected, "embedded", struct{ Added int }{})
	for _, request := range []account{{}, {&Limit{}}} {
		_, err = submitOrder(caller, "embedded", struct {
			account

			Added int
		}{account: request})
		require.ErrorIs(t, err, callkernel.ErrCommitUnknown)
		require.ErrorContains(t, err, expected.String())
	}
}

func TestSummaryOfRequestWithoutElementsStillProvesAConflict(t *testing.T) {
	type pallet struct{ Weight int }
	caller := startShortRetention(t)
	expireOrder(t, caller, "list", []pallet{})
	_, err := submitOrder(caller, "list", []pallet{{1}})
	require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
	expireOrder(t, caller, "number", 1)
	_, err = submitOrder(caller, "number", 2)
	require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
}
