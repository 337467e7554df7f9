package callkernelhttp_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestClientCanFollowTheRedriveOfItsCall(t *testing.T) {
	t.Parallel()
	alice, _ := startDeployment(t, 1).serveClients()
	var failed struct{ ID callkernel.CallID }
	body := alice.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", "key", `{"truck": "missing"}`)
	require.NoError(t, json.Unmarshal([]byte(body), &failed))
	var newID callkernel.CallID
	for _, k := range alice.nodes[0].ListKernels() {
		if _, err := k.GetStatus(t.Context(), failed.ID); err == nil {
			require.NoError(t, k.Update(t.Context(), func(ctx context.Context, tx *callkernel.Tx) (err error) {
				newID, err = tx.Redrive(ctx, failed.ID, callkernel.RedriveOptions{})
				return err
			}))
		}
	}
	body = alice.sendRequest(http.StatusOK, "POST", "/calls/"+failed.ID.String()+"/cancel?wait=1m", "", "")
	require.Contains(t, body, `"redriven_as":"`+newID.String()+`"`)
	alice.sendRequest(http.StatusOK, "GET", "/calls/"+newID.String()+"?wait=1m", "", "")
}

func TestCancelOfFailedCallPreventsItsRedrive(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 1)
	var failed struct{ ID callkernel.CallID }
	body := d.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", "key", `{"truck": "missing"}`)
	require.NoError(t, json.Unmarshal([]byte(body), &failed))
	require.Contains(t, d.sendRequest(http.StatusOK, "POST", "/calls/"+failed.ID.String()+"/cancel", "", ""), `"stopped":false`)
	var refusal error
	for _, k := range d.nodes[0].ListKernels() {
		if _, err := k.GetStatus(t.Context(), failed.ID); err == nil {
			refusal = k.Update(t.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.Redrive(ctx, failed.ID, callkernel.RedriveOptions{})
				return err
			})
		}
	}
	require.ErrorContains(t, refusal, "its caller has asked to cancel it")
}

func TestCancelOfExpiredRedrivePreventsAnotherRedrive(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 1)
	node, ctx := d.nodes[0], t.Context()
	routingKey, orderingKey := callkernel.WithRoutingKey("missing"), callkernel.WithOrderingKey("truck")
	var failedID callkernel.CallID
	for timeout := 200 * time.Millisecond; failedID.IsZero(); timeout *= 2 { // The deadline can precede the handler on a busy host.
		id, err := book.Submit(ctx, node, fmt.Sprint(timeout), order{Truck: "missing"}, routingKey, orderingKey, callkernel.WithTimeout(timeout))
		require.NoError(t, err)
		if _, err = book.WaitAt(ctx, node, id); callkernel.GetCode(err) != callkernel.CodeDeadlineExceeded {
			require.ErrorIs(t, err, errNoTruck)
			failedID = id
		}
	}
	var owner *callkernel.Kernel
	for _, k := range node.ListKernels() {
		if _, err := k.GetStatus(ctx, failedID); err == nil {
			owner = k
		}
	}
	redriveCall := func(id callkernel.CallID) (newID callkernel.CallID, err error) {
		err = owner.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			newID, err = tx.Redrive(ctx, id, callkernel.RedriveOptions{})
			return err
		})
		return newID, err
	}
	// This call holds orderingKey, so that the re-drive expires before its handler starts.
	require.NoError(t, owner.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := review.Call(ctx, tx, order{}, routingKey, orderingKey)
		return err
	}))
	expiredID, err := redriveCall(failedID)
	require.NoError(t, err)
	_, err = book.WaitAt(ctx, node, expiredID)
	require.Equal(t, callkernel.CodeDeadlineExceeded, callkernel.GetCode(err))

	require.Contains(t, d.sendRequest(http.StatusOK, "POST", "/calls/"+expiredID.String()+"/cancel", "", ""), `"stopped":true`)
	_, err = redriveCall(expiredID)
	require.ErrorContains(t, err, "its caller has asked to cancel it")
}

func TestCancelOfFailedCallStopsItsLatestRedrive(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 1)
	node, ctx := d.nodes[0], t.Context()
	routingKey, orderingKey := callkernel.WithRoutingKey("missing"), callkernel.WithOrderingKey("truck")
	firstID, err := book.Submit(ctx, node, "key", order{Truck: "missing"}, routingKey, orderingKey)
	require.NoError(t, err)
	var owner *callkernel.Kernel
	for _, k := range node.ListKernels() {
		if _, err := k.GetStatus(ctx, firstID); err == nil {
			owner = k
		}
	}
	latestID := firstID
	for _, isBlocked := range []bool{false, true} {
		_, err = book.WaitAt(ctx, node, latestID)
		require.ErrorIs(t, err, errNoTruck)
		failedID := latestID
		require.NoError(t, owner.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			if isBlocked { // This call holds orderingKey, so that the re-drive stays open.
				_, err = review.Call(ctx, tx, order{}, routingKey, orderingKey)
			}
			if err == nil {
				latestID, err = tx.Redrive(ctx, failedID, callkernel.RedriveOptions{})
			}
			return err
		}))
	}
	for range 2 {
		body := d.sendRequest(http.StatusOK, "POST", "/calls/"+firstID.String()+"/cancel", "", "")
		require.Contains(t, body, `"id":"`+firstID.String()+`"`)
		require.Contains(t, body, `"stopped":true`)
	}
	status, err := node.GetStatus(ctx, latestID)
	require.NoError(t, err)
	require.Equal(t, callkernel.StateCancelled, status.State)
}
