package callkernelhttp_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

var (
	inspection     = callkernel.NewCallback[order]("inspection")
	inspectedTruck = callkernel.NewMethod[int, string]("booking", "inspect", callkernel.WithOptionalRoutingKey())
)

// inspectTruck reports its token as progress, and returns the truck of its callback.
func inspectTruck(ctx context.Context, run *callkernel.Run, _ int) (callkernel.CommitFunc[string], error) {
	pending, err := inspection.Create(ctx, run, "token")
	if err == nil {
		err = run.ReportProgress(ctx, pending.Token())
	}
	if err != nil {
		return nil, err
	}
	inspected, err := pending.Wait(ctx, "inspected")
	return func(context.Context, *callkernel.Tx) (string, error) { return inspected.Truck, nil }, err
}

// startInspection returns a call that has created its callback, and the path of that.
func (d *deployment) startInspection(key string) (id callkernel.CallID, path string) {
	id, err := inspectedTruck.Submit(d.tb.Context(), d.nodes[0], key, 0)
	require.NoError(d.tb, err)
	for status, err := range d.nodes[0].WatchStatus(d.tb.Context(), id) {
		if require.NoError(d.tb, err); status.Progress != "" {
			return id, "/callbacks/" + status.Progress
		}
	}
	return id, ""
}

// serveCallbacks returns a deployment whose servers have only the handler of inspection.
func (d *deployment) serveCallbacks() *deployment {
	served := &deployment{tb: d.tb, nodes: d.nodes}
	for _, node := range d.nodes {
		server := httptest.NewServer(callkernelhttp.NewCallbackHandler(node, inspection))
		d.tb.Cleanup(server.Close)
		served.servers = append(served.servers, server)
	}
	return served
}

func TestWebhookGetsADistinctAnswerAtAnyNode(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3).serveCallbacks()
	id, path := d.startInspection("first")
	d.sendRequest(http.StatusMethodNotAllowed, "GET", path, "", "")
	for _, wrong := range []string{"/callbacks/", path[:len(path)-1], path[:len(path)-1] + "0", strings.Replace(path, "booking", "other", 1)} {
		require.Contains(t, d.sendRequest(http.StatusNotFound, "POST", wrong, "", `{}`), "unknown_callback")
	}
	for _, body := range []string{"", "null", `{"truck": 1}`, `{} {}`, "truck=t1"} {
		require.Contains(t, d.sendRequest(http.StatusBadRequest, "POST", path, "", body), "invalid_payload")
	}
	d.sendRequest(http.StatusRequestEntityTooLarge, "POST", path, "", `{"truck": "`+strings.Repeat("x", 1<<16)+`"}`)

	require.JSONEq(t, `{"outcome": "completed"}`, d.sendRequest(http.StatusOK, "POST", path, "", `{"truck": "t1", "note": null, "delivery": 1}`))
	for range d.nodes {
		require.JSONEq(t, `{"outcome": "repeated"}`, d.sendRequest(http.StatusOK, "POST", path, "", `{"delivery": 2, "truck": "t1"}`))
	}
	require.Contains(t, d.sendRequest(http.StatusUnprocessableEntity, "POST", path, "", `{"truck": "t2"}`), "idempotency_conflict")
	truck, err := inspectedTruck.WaitAt(t.Context(), d.nodes[1], id)
	require.NoError(t, err)
	require.Equal(t, "t1", truck)

	id, path = d.startInspection("second")
	cancelID, err := d.nodes[2].Cancel(t.Context(), id)
	require.NoError(t, err)
	_, err = d.nodes[2].WaitCancel(t.Context(), cancelID)
	require.NoError(t, err)
	require.Contains(t, d.sendRequest(http.StatusGone, "POST", path, "", `{"truck": "t1"}`), "callback_closed")
}

// BenchmarkWebhookToResult times one webhook to a waiting run on three nodes, up to the result at the caller, and a wrong token.
func BenchmarkWebhookToResult(b *testing.B) {
	d := startDeployment(b, 3).serveCallbacks()
	_, path := d.startInspection("wrong")
	b.Run("valid", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			id, path := d.startInspection(strconv.Itoa(d.requestCount))
			b.StartTimer()
			d.sendRequest(http.StatusOK, "POST", path, "", `{"truck": "t1"}`)
			_, err := inspectedTruck.WaitAt(b.Context(), d.nodes[0], id)
			require.NoError(b, err)
		}
	})
	b.Run("wrong", func(b *testing.B) {
		for b.Loop() {
			d.sendRequest(http.StatusNotFound, "POST", path[:len(path)-1]+"0", "", `{}`)
		}
	})
}
