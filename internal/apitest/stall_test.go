package apitest_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func (l *latch) blockWriter(context.Context, *callkernel.Tx) error {
	l.arrivals <- 0
	<-l.released
	return nil
}

// startStallingNode starts a node whose handler of charge blocks the writer until the latch is released.
func startStallingNode(t *testing.T) (node *kerneltest.Node, blocker *latch, log *logBuffer, getLiveness func() int) {
	_, nodes := newCluster(t, "payments-1")
	node, blocker, log = nodes[0], newLatch(), captureLog(nodes[0])
	node.Environment.AdjustLimits = func(limits *base.Limits) { limits.StallTimeout = 200 * time.Millisecond }
	startNode(node, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, _ int) (int, error) {
			return 0, blocker.blockWriter(ctx, tx)
		})
	})
	handler, err := admin.NewHandler(node.Kernel, admin.Options{})
	require.NoError(t, err)
	return node, blocker, log, func() int {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/healthz", nil))
		return recorder.Code
	}
}

func TestBlockedWriterIsLoggedAndFailsLiveness(t *testing.T) {
	node, blocker, log, getLiveness := startStallingNode(t)
	id := kerneltest.Call(node, charge, 0)
	func() {
		defer blocker.release()
		// On a slow host, the function that creates the schema can reach StallTimeout too.
		expected := regexp.MustCompile(`startStallingNode\.func[.\d]+ \(HandleTx of payments.charge, call ` + id.String() + `.*blockWriter.*stall_test.go`)
		kerneltest.WaitUntil(t, "the stall is logged with its function and stack", func() bool { return expected.MatchString(log.String()) })
		require.Contains(t, log.String(), "blocks the writer")
		require.Equal(t, http.StatusServiceUnavailable, getLiveness())
	}()
	requireDone(t, node, charge, id, 0)
	require.Equal(t, http.StatusOK, getLiveness())
}

func TestLongMigrationIsLoggedAndKeepsLiveness(t *testing.T) {
	node, blocker, log, getLiveness := startStallingNode(t)
	defer blocker.release()
	go func() { _ = node.Kernel.Migrate(t.Context(), blocker.blockWriter) }()
	kerneltest.WaitUntil(t, "the migration is logged", func() bool { return strings.Contains(log.String(), "migration is still running") })
	require.Equal(t, http.StatusOK, getLiveness())
}

func TestShutdownReturnsWhileWriterIsBlocked(t *testing.T) {
	node, blocker, _, _ := startStallingNode(t)
	updateResult, shutdownResult := make(chan error, 1), make(chan error, 1)
	go func() { updateResult <- node.Kernel.Update(t.Context(), blocker.blockWriter) }()
	receiveValue(t, blocker.arrivals)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	go func() { shutdownResult <- node.Kernel.Shutdown(ctx) }()
	func() {
		defer blocker.release()
		err := receiveValue(t, shutdownResult)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Regexp(t, `^unresponsive: .*the transaction function \S+blockWriter has not returned`, err.Error())
	}()
	require.NoError(t, receiveValue(t, updateResult))
	receiveValue(t, node.Kernel.Done())
}
