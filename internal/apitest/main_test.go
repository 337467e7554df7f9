package apitest_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// Most tests call charge from booking-1 to payments-1. Handlers and hooks leave rows in the table
// effects, which has no unique constraint that could hide a duplicate.
var (
	charge = callkernel.NewMethod[int, int]("payments", "charge", callkernel.WithOptionalRoutingKey())
	refund = callkernel.NewMethod[int, int]("payments", "refund", callkernel.WithOptionalRoutingKey())
	book   = callkernel.NewMethod[int, int]("booking", "book", callkernel.WithOptionalRoutingKey())

	errDeclined  = callkernel.NewError("declined", "the card was declined")
	errTransient = errors.New("transient failure")

	quickRetries = callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 3, InitialBackoff: time.Millisecond})
	slowRetries  = callkernel.WithRetryPolicy(callkernel.RetryPolicy{InitialBackoff: time.Hour})

	stoppedOutcome     = callkernel.CancelOutcome{Stopped: true, State: callkernel.StateCancelled}
	alreadyDoneOutcome = callkernel.CancelOutcome{State: callkernel.StateDone}
)

type (
	intMethod = *callkernel.Method[int, int]
	intCommit = callkernel.CommitFunc[int]
	intResult = callkernel.Result[int, int]
	// registration registers handlers or hooks at each start of a node.
	registration = func(k *callkernel.Kernel)
)

// TestMain fails the run if a goroutine of any kernel outlives its Shutdown.
func TestMain(m *testing.M) {
	if encoded, ok := os.LookupEnv(processVariable); ok {
		log.Fatal(runChildProcess(encoded))
	}
	// The tests mostly wait, so the default of one per core would leave a small machine idle.
	if err := flag.Set("test.parallel", "8"); err != nil {
		log.Fatal(err)
	}
	// A step on another goroutine than its handler's stays blocked if its attempt is replaced, and so does the handler that waits for it.
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("github.com/gulmarfreight/callkernel/internal/engine.(*Run).exitAttempt"),
		goleak.IgnoreAnyFunction("github.com/gulmarfreight/callkernel/internal/apitest_test.callStepOnOtherGoroutine"))
}

// newCluster makes the test parallel and returns stopped nodes.
func newCluster(t *testing.T, names ...string) (context.Context, []*kerneltest.Node) {
	t.Parallel()
	cluster := kerneltest.NewCluster(t, names...)
	for _, node := range cluster.Nodes {
		node.Environment.FileHooks = newDiskFaultHooks()
	}
	return cluster.Context, cluster.Nodes
}

func newPair(t *testing.T) (ctx context.Context, caller, callee *kerneltest.Node) {
	ctx, nodes := newCluster(t, "booking-1", "payments-1")
	return ctx, nodes[0], nodes[1]
}

// startSingleNode starts an instance of payments that has no peer and calls itself.
func startSingleNode(t *testing.T, registrations ...registration) (context.Context, *kerneltest.Node) {
	ctx, nodes := newCluster(t, "payments-1")
	startNode(nodes[0], registrations...)
	return ctx, nodes[0]
}

// startPair starts a callee with registrations, and a caller that records the results of charge.
func startPair(t *testing.T, registrations ...registration) (ctx context.Context, caller, callee *kerneltest.Node) {
	ctx, caller, callee = newPair(t)
	startNode(callee, registrations...)
	startNode(caller, recordResults)
	return ctx, caller, callee
}

const effectsSchema = "CREATE TABLE IF NOT EXISTS effects (kind TEXT, value INTEGER)"

func startNode(node *kerneltest.Node, registrations ...registration) {
	node.Register = func(k *callkernel.Kernel) {
		node.Exec(effectsSchema)
		for _, register := range registrations {
			register(k)
		}
	}
	node.Start()
}

func insertEffect(ctx context.Context, tx *callkernel.Tx, kind string, value int) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO effects VALUES (?, ?)", kind, value)
	return err
}

// listEffects returns the values of one kind in commit order.
func listEffects(t *testing.T, node *kerneltest.Node, kind string) (values []int) {
	t.Helper()
	var encoded []byte
	require.NoError(t, node.Kernel.View(t.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, "SELECT json_group_array(value ORDER BY rowid) FROM effects WHERE kind = ?", kind).Scan(&encoded)
	}))
	require.NoError(t, json.Unmarshal(encoded, &values))
	return values
}

func waitForEffects(t *testing.T, node *kerneltest.Node, kind string, expected ...int) {
	t.Helper()
	kerneltest.WaitUntil(t, "effects of kind "+kind, func() bool { return len(listEffects(t, node, kind)) >= len(expected) })
	require.ElementsMatch(t, expected, listEffects(t, node, kind))
}

// applyCharge inserts an effect of kind "charge" and responds with twice the request.
func applyCharge(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
	return 2 * request, insertEffect(ctx, tx, "charge", request)
}

func commitCharge(request int) intCommit {
	return func(ctx context.Context, tx *callkernel.Tx) (int, error) { return applyCharge(ctx, tx, request) }
}

func handleCharge(k *callkernel.Kernel) { charge.HandleTx(k, applyCharge) }

func handleRefund(k *callkernel.Kernel) {
	refund.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
		return 2 * request, insertEffect(ctx, tx, "refund", request)
	})
}

// handleLong registers a long handler that runs work and then commits applyCharge.
func handleLong(method intMethod, work func(context.Context, *callkernel.Run, int) error, options ...callkernel.HandlerOption) registration {
	return func(k *callkernel.Kernel) {
		method.Handle(k, func(ctx context.Context, run *callkernel.Run, request int) (intCommit, error) {
			return commitCharge(request), work(ctx, run, request)
		}, options...)
	}
}

// recordResults inserts, for each result of charge, an effect whose kind is the final state.
func recordResults(k *callkernel.Kernel) {
	charge.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result intResult) error {
		return insertEffect(ctx, tx, result.State.String(), result.Request)
	})
}

// requireDone waits for a call and checks that its response is twice its request.
func requireDone(t *testing.T, caller *kerneltest.Node, method intMethod, id callkernel.CallID, request int) {
	t.Helper()
	response, err := method.Wait(caller.Cluster.Context, caller.Kernel, id)
	require.NoError(t, err)
	require.Equal(t, 2*request, response)
}

// completeCall makes a call and applies requireDone.
func completeCall(t *testing.T, caller *kerneltest.Node, method intMethod, request int, options ...callkernel.CallOption) callkernel.CallID {
	t.Helper()
	id := kerneltest.Call(caller, method, request, options...)
	requireDone(t, caller, method, id, request)
	return id
}

// callRange commits, in one transaction, calls with the requests 0 to count-1.
func callRange(caller *kerneltest.Node, method intMethod, count int, options ...callkernel.CallOption) []callkernel.CallID {
	ids := make([]callkernel.CallID, count)
	caller.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for request := 0; request < count && err == nil; request++ {
			ids[request], err = method.Call(ctx, tx, request, options...)
		}
		return err
	})
	return ids
}

// requireAllDone applies requireDone to calls whose request is their index.
func requireAllDone(t *testing.T, caller *kerneltest.Node, method intMethod, ids []callkernel.CallID) {
	t.Helper()
	for request, id := range ids {
		requireDone(t, caller, method, id, request)
	}
}

func makeRange(count int) []int {
	values := make([]int, count)
	for index := range values {
		values[index] = index
	}
	return values
}

func getMethodStats(node *kerneltest.Node, method string) callkernel.MethodStats {
	for _, stats := range node.GetStats().Methods {
		if stats.Method == method {
			return stats
		}
	}
	return callkernel.MethodStats{}
}

func getPeerStats(node, peer *kerneltest.Node) callkernel.PeerStats {
	for _, stats := range node.GetStats().Peers {
		if stats.Instance == peer.Config.Instance {
			return stats
		}
	}
	return callkernel.PeerStats{}
}

func hasError(status callkernel.Status) bool { return status.Err != nil }

func isSuspended(status callkernel.Status) bool {
	return status.State == callkernel.StateRunning && errors.Is(status.Err, callkernel.ErrSuspended)
}

func receiveValue[T any](t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(kerneltest.Timeout):
		t.Fatalf("channel has no value after %v", kerneltest.Timeout)
	}
	return value
}

// latch blocks long handlers until it is released.
type latch struct {
	// arrivals receives the request of each attempt that reaches the latch.
	arrivals chan int
	released chan struct{}
}

func newLatch() *latch { return &latch{arrivals: make(chan int, 4096), released: make(chan struct{})} }

func (l *latch) release() { close(l.released) }

// blockAttempt is a work function for handleLong.
func (l *latch) blockAttempt(ctx context.Context, _ *callkernel.Run, request int) error {
	l.arrivals <- request
	select {
	case <-l.released:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
