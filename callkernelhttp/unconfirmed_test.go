package callkernelhttp_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestResubmissionAndCancelOfUnconfirmedCallDoNotWaitForCallee(t *testing.T) {
	t.Parallel()
	serve := func(t *testing.T, nodes ...*callkernel.Node) *deployment {
		d := &deployment{tb: t, token: token, nodes: nodes}
		return d.serve(callkernelhttp.Options{Tokens: []string{token}}, callkernelhttp.ExposeMethod(kerneltest.BlockingCharge, nil))
	}
	submit := func(d *deployment) string {
		return d.sendRequest(http.StatusAccepted, "POST", "/calls/payments.charge", "blocked", "true")
	}
	var submitted struct{ ID string }
	kerneltest.RunWithUnconfirmedCall(t, func(t *testing.T, node *callkernel.Node) {
		require.NoError(t, json.Unmarshal([]byte(submit(serve(t, node))), &submitted))
	}, func(t *testing.T, p *kerneltest.ReplicatedPair) {
		d := serve(t, p.ListConnectedNodes()...)
		fields := fmt.Sprintf(`"id": %q, "method": "payments.charge", "unconfirmed": true`, submitted.ID)
		for range d.nodes {
			assert.JSONEq(t, "{"+fields+"}", submit(d))
		}
		for range d.nodes {
			answer := d.sendRequest(http.StatusAccepted, "POST", "/calls/"+submitted.ID+"/cancel?wait=1ms", "", "")
			assert.JSONEq(t, "{"+fields+`, "cancel_requested": true}`, answer)
		}
	})
}
