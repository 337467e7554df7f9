package sqllibraries

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var notify = callkernel.NewMethod[string, string]("booking", "notify")

// startNode starts an instance whose handler of notify inserts its request into the table notices.
func startNode(tb testing.TB) (context.Context, *kerneltest.Node) {
	cluster := kerneltest.NewCluster(tb, "booking-1")
	node := cluster.Nodes[0]
	node.Register = func(k *callkernel.Kernel) {
		node.Exec("CREATE TABLE IF NOT EXISTS notices (text TEXT)")
		notify.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, text string) (string, error) {
			_, err := tx.ExecContext(ctx, "INSERT INTO notices VALUES (?)", text)
			return text, err
		})
	}
	node.Start()
	return cluster.Context, node
}

func requireDone(ctx context.Context, t *testing.T, node *kerneltest.Node, id callkernel.CallID) {
	_, err := notify.Wait(ctx, node.Kernel, id)
	require.NoError(t, err)
}
