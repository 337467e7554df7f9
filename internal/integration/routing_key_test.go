package integration_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var insertStock = callkernel.NewMethod[int, int]("stock", "insert")

func handleInsertStock(_ context.Context, _ *callkernel.Tx, amount int) (int, error) {
	return amount, nil
}

func requireMissingRoutingKey(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
	require.ErrorContains(t, err, "has no routing key")
}

// openKeyedStockNode starts the only node of a service with four keyed instances.
func openKeyedStockNode(t *testing.T) *callkernel.Node {
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "stock", Instances: 4, Keyed: true, Replicas: 1}},
		callkernel.Instance{Name: "stock-1", Service: "stock", Address: kerneltest.ReserveAddress(t)})
	require.NoError(t, err)
	node, err := callkernel.OpenNode(t.Context(), callkernel.NodeConfig{
		Name: "stock-1", DataDirectory: t.TempDir(), Directory: directory, Insecure: true, Development: true, Logger: slog.New(slog.DiscardHandler),
		Setup: func(_ context.Context, k *callkernel.Kernel) error {
			insertStock.HandleTx(k, handleInsertStock)
			return nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, node.Shutdown(context.Background())) })
	return node
}

func TestKeyedServiceRefusesSubmissionWithoutKey(t *testing.T) {
	t.Parallel()
	node := openKeyedStockNode(t)
	_, err := insertStock.Submit(t.Context(), node, "first", 1)
	requireMissingRoutingKey(t, err)

	handler, err := callkernelhttp.NewHandler(node, callkernelhttp.Options{AllowAnonymous: true}, callkernelhttp.ExposeMethod(insertStock, nil))
	require.NoError(t, err)
	response := httptest.NewRecorder()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/calls/stock.insert", strings.NewReader("1"))
	request.Header.Set("Idempotency-Key", "second")
	request.Header.Set("Content-Type", "application/json")
	handler.ServeHTTP(response, request)
	require.Equal(t, http.StatusBadRequest, response.Code)
	require.Contains(t, response.Body.String(), "has no routing key")

	_, err = callkernel.NewQuery[int, int]("stock", "count").RunAt(t.Context(), node, "", 1)
	require.ErrorIs(t, err, callkernel.ErrInvalidArgument)

	amount, err := insertStock.SubmitAndWait(t.Context(), node, "first", 1, callkernel.WithRoutingKey("truck"))
	require.NoError(t, err)
	require.Equal(t, 1, amount)
}

func TestServiceWithListedShardsRefusesCallChildAndScheduleWithoutKey(t *testing.T) {
	t.Parallel()
	cluster := kerneltest.NewCluster(t, "booking-1", "stock-1", "stock-2")
	caller, restock := cluster.Nodes[0], callkernel.NewMethod[int, int]("booking", "restock")
	caller.Register = func(k *callkernel.Kernel) {
		restock.Handle(k, func(ctx context.Context, run *callkernel.Run, amount int) (callkernel.CommitFunc[int], error) {
			_, err := insertStock.CallChild(ctx, run, "insert", amount)
			return nil, callkernel.Permanent(err)
		})
	}
	cluster.Start()
	_, err := kerneltest.TryCall(caller, insertStock, 1)
	requireMissingRoutingKey(t, err)
	_, err = kerneltest.CallAndWait(caller, restock, 1) // The only instance of a service needs no key.
	require.ErrorContains(t, err, "has no routing key")

	caller.Stop()
	require.NoError(t, caller.Open())
	countStock := callkernel.NewMethod[callkernel.Tick, int]("stock", "count")
	callkernel.DeclareSchedule(caller.Kernel, callkernel.Schedule{Name: "count", Cron: "@daily"}, countStock)
	requireMissingRoutingKey(t, caller.Kernel.Start(cluster.Context))
}

func TestCallOrMethodCanAllowAnyInstance(t *testing.T) {
	t.Parallel()
	node := openKeyedStockNode(t)
	amount, err := insertStock.SubmitAndWait(t.Context(), node, "by call", 1, callkernel.WithAnyInstance())
	require.NoError(t, err)
	require.Equal(t, 1, amount)
	amount, err = callkernel.NewMethod[int, int]("stock", "insert", callkernel.WithOptionalRoutingKey()).SubmitAndWait(t.Context(), node, "by method", 2)
	require.NoError(t, err)
	require.Equal(t, 2, amount)
}
