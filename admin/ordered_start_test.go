package admin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// A StatefulSet by default starts each instance only once the one before it is ready.
func TestOrderedStartMakesEveryInstanceActive(t *testing.T) {
	cluster := kerneltest.NewCluster(t, "payments-0", "payments-1")
	for _, node := range cluster.Nodes {
		node.Start()
		handler := newHandler(t, node, admin.Options{})
		kerneltest.WaitUntil(t, node.Config.Instance+" is ready", func() bool {
			return serveRequest(handler, "GET /readyz", "").Code == http.StatusOK
		})
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Kernel.WaitActive(cluster.Context))
	}
}
