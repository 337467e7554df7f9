package callkernelhttp_test

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"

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
	body = alice.sendRequest(http.StatusOK, "POST", "/calls/"+failed.ID.String()+"/cancel", "", "")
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
