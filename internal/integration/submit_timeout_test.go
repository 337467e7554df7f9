package integration_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestTimeoutOfSubmitCountsWaitForInstance(t *testing.T) {
	t.Parallel()
	const timeout = 300 * time.Millisecond
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "stock", Instances: 1, Replicas: 1}},
		callkernel.Instance{Name: "stock-1", Service: "stock", Address: kerneltest.ReserveAddress(t)})
	require.NoError(t, err)
	mayStart := make(chan struct{})
	node, err := callkernel.OpenNode(t.Context(), callkernel.NodeConfig{
		Name: "stock-1", DataDirectory: t.TempDir(), Directory: directory, Insecure: true, Development: true, Logger: slog.New(slog.DiscardHandler),
		Setup: func(_ context.Context, k *callkernel.Kernel) error {
			<-mayStart
			insertStock.HandleTx(k, handleInsertStock)
			return nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, node.Shutdown(context.Background())) })
	ctx := &waitObserver{Context: t.Context(), onWait: sync.OnceFunc(func() { time.AfterFunc(timeout, func() { close(mayStart) }) })}
	_, err = insertStock.SubmitAndWait(ctx, node, "key", 1, callkernel.WithTimeout(timeout))
	require.ErrorIs(t, err, callkernel.ErrDeadlineExceeded)
}

// waitObserver calls onWait whenever an operation is about to block on it.
type waitObserver struct {
	context.Context
	onWait func()
}

func (w *waitObserver) Done() <-chan struct{} {
	w.onWait()
	return w.Context.Done()
}
