package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// Two handlers of one transaction insert the same slot. The first yields it in its rerun.
func TestAbortingHandlerDoesNotFailBecauseOfUncommittedRow(t *testing.T) {
	hasInserted := false
	ctx, nodes := newCluster(t, "payments-1")
	node := nodes[0]
	node.Environment.AdjustLimits = func(limits *base.Limits) { limits.BatchDuration = time.Minute }
	startNode(node, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (_ int, err error) {
			if request == 1 || !hasInserted {
				hasInserted = true
				_, err = tx.ExecContext(ctx, "INSERT INTO slots VALUES (1)")
			}
			return 2 * request, callkernel.Permanent(err)
		})
	})
	node.Exec("CREATE TABLE slots (slot INTEGER UNIQUE ON CONFLICT ROLLBACK)")
	hasInserted = true
	requireAllDone(t, node, charge, callRange(node, charge, 1)) // The session now has credit for both calls.
	hasInserted = false
	for _, id := range callRange(node, charge, 2) {
		_, _ = charge.Wait(ctx, node.Kernel, id) // The second call may fail only if the row exists.
	}
	require.Equal(t, 1, node.QueryInt("SELECT count(*) FROM slots"))
}
