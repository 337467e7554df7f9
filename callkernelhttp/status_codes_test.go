package callkernelhttp_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// serveSingleNode returns a deployment of one node whose only instance runs setUp.
func serveSingleNode(t *testing.T, setUp func(context.Context, *callkernel.Kernel) error, routes ...callkernelhttp.Route) *deployment {
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "booking", Instances: 1, Keyed: true}},
		callkernel.Instance{Name: "node", Service: "booking", Address: kerneltest.ReserveAddress(t)})
	require.NoError(t, err)
	node, err := callkernel.OpenNode(t.Context(), callkernel.NodeConfig{
		Name: "node", DataDirectory: t.TempDir(), Directory: directory, Insecure: true, Development: true, Setup: setUp, MaxPayloadBytes: maxPayloadBytes,
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = node.Shutdown(t.Context()) }) // A test can have stopped it.
	d := &deployment{tb: t, nodes: []*callkernel.Node{node}}
	d.waitUntilReady()
	return d.serve(callkernelhttp.Options{AllowAnonymous: true}, routes...)
}

func TestStoppedNodeAsksForRepetition(t *testing.T) {
	t.Parallel()
	d := serveSingleNode(t, setUpBooking, routes...)
	path := d.submitReview("review")
	require.NoError(t, d.nodes[0].Shutdown(t.Context()))
	for _, request := range []struct{ method, path, body string }{
		{"POST", "/calls/booking.book", `{"truck": "t1"}`},
		{"GET", path, ""},
		{"GET", path + "/watch", ""},
		{"POST", path + "/cancel", ""},
		{"POST", path + "/signals/approval", `"granted"`},
		{"POST", "/queries/booking.count", `{"truck": "t1"}`},
	} {
		assert.Contains(t, d.sendRequest(http.StatusServiceUnavailable, request.method, request.path, "key", request.body), `"code":"unavailable"`)
	}
}

func TestTooManySignalsIsNoKeyConflict(t *testing.T) {
	t.Parallel()
	d := serveSingleNode(t, func(context.Context, *callkernel.Kernel) error { return nil }, routes...)
	id, err := review.Submit(t.Context(), d.nodes[0], "review", order{})
	require.NoError(t, err)
	var signals sync.WaitGroup
	for index := range base.MaxCallSignals {
		signals.Go(func() { assert.NoError(t, approval.Submit(t.Context(), d.nodes[0], id, fmt.Sprint(index), "granted")) })
	}
	signals.Wait()
	assert.Contains(t, d.sendRequest(http.StatusConflict, "POST", "/calls/"+id.String()+"/signals/approval", "key", `"granted"`), "too_many_signals")
}

func TestOversizedQueryResponseDoesNotBlameTheRequest(t *testing.T) {
	t.Parallel()
	export := callkernel.NewQuery[order, string]("booking", "export")
	d := serveSingleNode(t, func(_ context.Context, k *callkernel.Kernel) error {
		export.Handle(k, func(context.Context, *callkernel.Tx, order) (string, error) {
			return strings.Repeat("-", maxPayloadBytes), nil
		})
		return nil
	}, callkernelhttp.ExposeQuery(export, getTruck))
	assert.Contains(t, d.sendRequest(http.StatusInternalServerError, "POST", "/queries/booking.export", "", `{"truck": "t1"}`), "handler_failed")
}

func TestApplicationCodeThatTheKernelHasTooReachesClient(t *testing.T) {
	t.Parallel()
	fail := func(_ context.Context, _ *callkernel.Tx, request order) (int, error) {
		return 0, callkernel.Permanent(callkernel.NewError(callkernel.Code(request.Note), "own text"))
	}
	d := serveSingleNode(t, func(_ context.Context, k *callkernel.Kernel) error {
		book.HandleTx(k, fail)
		countRows.Handle(k, fail)
		return nil
	}, routes...)
	statusCodes := map[string]int{"invalid_argument": http.StatusBadRequest, "payload_too_large": http.StatusRequestEntityTooLarge}
	for _, code := range []string{
		"not_ready", "draining", "corrupt", "moved", "stopped", "expired", "wrong_shard", "malformed_frame", "idempotency_conflict",
	} {
		statusCodes[code] = http.StatusUnprocessableEntity
	}
	for code, statusCode := range statusCodes {
		body, expected := fmt.Sprintf(`{"truck": "t1", "note": %q}`, code), fmt.Sprintf(`"error":{"code":%q,"message":"own text"}`, code)
		assert.Contains(t, d.sendRequest(statusCode, "POST", "/queries/booking.count?timeout=1m", "", body), expected)
		assert.Contains(t, d.sendRequest(http.StatusOK, "POST", "/calls/booking.book?wait=1m", code, body), expected)
	}
}
