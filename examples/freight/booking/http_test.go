package booking_test

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/booking"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// queryCounter is an Interceptor that counts the finished executions of queries.
type queryCounter struct{ count atomic.Int64 }

func (*queryCounter) InterceptCall(context.Context, string, func(key, value string)) {}

func (c *queryCounter) InterceptExecution(ctx context.Context, info callkernel.CallInfo) (context.Context, func(error)) {
	if info.Function != "Query" {
		return ctx, nil
	}
	return ctx, func(error) { c.count.Add(1) }
}

func TestWatchWaitsForResultHookThatCommitsAfterFinalState(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	execute := func(statement string) callkernel.TxFunc {
		return func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.ExecContext(ctx, statement)
			return err
		}
	}
	// The directory lacks the service "trucks", so the booking fails unless the cancel is first. The trigger makes its OnResult hook fail.
	directory, err := callkernel.NewDirectory(callkernel.Instance{Name: "booking-1", Service: "booking", Address: kerneltest.ReserveAddress(t)})
	require.NoError(t, err)
	var queries queryCounter
	node, err := callkernel.OpenNode(ctx, callkernel.NodeConfig{
		Name: "booking-1", DataDirectory: t.TempDir(), Directory: directory, Insecure: true, Development: true,
		Interceptor: &queries, Logger: slog.New(slog.DiscardHandler),
		Setup: func(ctx context.Context, k *callkernel.Kernel) error {
			booking.Register(k)
			return k.Migrate(ctx, execute(booking.Schema+
				`; CREATE TRIGGER refuse_updates BEFORE UPDATE ON bookings BEGIN SELECT RAISE(ABORT, 'update refused'); END`))
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Shutdown(context.Background())) })
	handler, err := booking.NewHandler(node)
	require.NoError(t, err)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)

	request := booking.Request{ID: "b1", Truck: "T1", Pallets: 1, Card: "visa", Dock: "north"}
	created, err := booking.Create.SubmitAndWait(ctx, node, "create b1", request, callkernel.WithRoutingKey(request.ID))
	require.NoError(t, err)
	_, err = node.Cancel(ctx, created.CallID)
	require.NoError(t, err)
	watchRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+"/bookings/b1/watch", nil)
	require.NoError(t, err)
	response, err := server.Client().Do(watchRequest)
	require.NoError(t, err)
	defer response.Body.Close()

	kerneltest.WaitUntil(t, "the query after the final state", func() bool { return queries.count.Load() >= 2 })
	kernel, err := node.GetKernel(ctx)
	require.NoError(t, err)
	require.NoError(t, kernel.Update(ctx, execute("DROP TRIGGER refuse_updates")))
	require.NoError(t, kernel.RetryHooks(ctx))

	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	lines := strings.Split(strings.TrimSpace(string(body)), "\n")
	require.Regexp(t, `^{"state":"(failed|cancelled)"`, lines[len(lines)-1])
}
