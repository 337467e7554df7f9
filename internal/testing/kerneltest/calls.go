package kerneltest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// WaitUntil polls condition on the calling goroutine until it is true.
func WaitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(2 * time.Millisecond) {
		require.True(tb, time.Now().Before(deadline), "condition is false after %v: %s", Timeout, description)
	}
}

// Update commits fn.
func (n *Node) Update(fn callkernel.TxFunc) {
	n.Cluster.tb.Helper()
	require.NoError(n.Cluster.tb, n.Kernel.Update(n.Cluster.Context, fn))
}

// Exec commits one SQL script.
func (n *Node) Exec(query string, args ...any) {
	n.Cluster.tb.Helper()
	n.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, query, args...)
		return err
	})
}

// QueryInt returns the only value of a read-only query.
func (n *Node) QueryInt(query string, args ...any) (value int) {
	n.Cluster.tb.Helper()
	require.NoError(n.Cluster.tb, n.Kernel.View(n.Cluster.Context, func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, query, args...).Scan(&value)
	}))
	return value
}

// TryCall commits one call on caller, or returns the error of its transaction.
func TryCall[Req, Resp any](
	caller *Node, method *callkernel.Method[Req, Resp], request Req, options ...callkernel.CallOption,
) (id callkernel.CallID, err error) {
	err = caller.Kernel.Update(caller.Cluster.Context, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = method.Call(ctx, tx, request, options...)
		return err
	})
	return id, err
}

// Call commits one call on caller.
func Call[Req, Resp any](caller *Node, method *callkernel.Method[Req, Resp], request Req, options ...callkernel.CallOption) callkernel.CallID {
	caller.Cluster.tb.Helper()
	id, err := TryCall(caller, method, request, options...)
	require.NoError(caller.Cluster.tb, err)
	return id
}

// CallAndWait commits one call on caller and returns its response or error.
func CallAndWait[Req, Resp any](caller *Node, method *callkernel.Method[Req, Resp], request Req, options ...callkernel.CallOption) (Resp, error) {
	caller.Cluster.tb.Helper()
	return method.Wait(caller.Cluster.Context, caller.Kernel, Call(caller, method, request, options...))
}

// Cancel commits a cancel request.
func (n *Node) Cancel(id callkernel.CallID) (cancelID callkernel.CancelID) {
	n.Cluster.tb.Helper()
	n.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		cancelID, err = tx.Cancel(ctx, id)
		return err
	})
	return cancelID
}

// WaitCancel returns the outcome of a cancel request.
func (n *Node) WaitCancel(id callkernel.CancelID) callkernel.CancelOutcome {
	n.Cluster.tb.Helper()
	outcome, err := n.Kernel.WaitCancel(n.Cluster.Context, id)
	require.NoError(n.Cluster.tb, err)
	return outcome
}

// GetStatus returns the current status of a call.
func (n *Node) GetStatus(id callkernel.CallID) callkernel.Status {
	n.Cluster.tb.Helper()
	status, err := n.Kernel.GetStatus(n.Cluster.Context, id)
	require.NoError(n.Cluster.tb, err)
	return status
}

// WaitForStatus returns the first status of a call that matches. It fails the test if the call
// ends without one.
func (n *Node) WaitForStatus(id callkernel.CallID, matches func(callkernel.Status) bool) (latest callkernel.Status) {
	n.Cluster.tb.Helper()
	for status, err := range n.Kernel.WatchStatus(n.Cluster.Context, id) {
		require.NoError(n.Cluster.tb, err, "latest status: %+v", latest)
		latest = status
		if matches(status) {
			return status
		}
	}
	n.Cluster.tb.Fatalf("call ended without the expected status: %+v", latest)
	return latest
}

// WaitForState returns the first status of a call that has the expected state.
func (n *Node) WaitForState(id callkernel.CallID, expected callkernel.State) callkernel.Status {
	n.Cluster.tb.Helper()
	return n.WaitForStatus(id, func(status callkernel.Status) bool { return status.State == expected })
}

// GetStats returns the kernel's statistics.
func (n *Node) GetStats() callkernel.Stats {
	n.Cluster.tb.Helper()
	stats, err := n.Kernel.GetStats(n.Cluster.Context)
	require.NoError(n.Cluster.tb, err)
	return stats
}
