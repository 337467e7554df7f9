package apitest_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestQueryConcurrencyFollowsResponseSize(t *testing.T) {
	ctx, caller, callee := newPair(t)
	ctx, cancel := context.WithTimeout(ctx, time.Minute) // Replaces the default timeout of a query.
	defer cancel()
	var blockedCount atomic.Int64
	startNode(caller)
	startNode(callee, func(k *callkernel.Kernel) {
		echoText.Handle(k, func(ctx context.Context, _ *callkernel.Tx, text string) (string, error) {
			switch text {
			case "block":
				blockedCount.Add(1)
				defer blockedCount.Add(-1)
				<-ctx.Done()
				return "", ctx.Err()
			case "grow":
				return strings.Repeat("a", 5<<20), nil
			}
			return text, nil
		})
	})
	runBesideBlockedQueries := func(queryCount int64, timeout time.Duration) error {
		require.Eventually(t, func() bool { return blockedCount.Load() == 0 }, time.Minute, time.Millisecond)
		var group sync.WaitGroup
		defer group.Wait()
		blockedCtx, cancelBlocked := context.WithCancel(ctx)
		defer cancelBlocked()
		for range queryCount {
			group.Go(func() {
				_, err := echoText.Run(blockedCtx, caller.Kernel, "key", "block")
				assert.ErrorIs(t, err, context.Canceled)
			})
		}
		require.Eventually(t, func() bool { return blockedCount.Load() == queryCount }, time.Minute, time.Millisecond)
		queryCtx, cancelQuery := context.WithTimeout(ctx, timeout)
		defer cancelQuery()
		_, err := echoText.Run(queryCtx, caller.Kernel, "key", "small")
		return err
	}

	require.ErrorIs(t, runBesideBlockedQueries(8, 200*time.Millisecond), context.DeadlineExceeded, "before the first response")
	for range 20 {
		_, err := echoText.Run(ctx, caller.Kernel, "key", "small")
		require.NoError(t, err)
	}
	require.NoError(t, runBesideBlockedQueries(32, time.Minute), "after small responses")
	_, err := echoText.Run(ctx, caller.Kernel, "key", "grow")
	require.ErrorIs(t, err, callkernel.ErrPayloadTooLarge)
	require.ErrorIs(t, runBesideBlockedQueries(8, 200*time.Millisecond), context.DeadlineExceeded, "after a large response")
}

// blockingCodec blocks in the encoding of each "response" until blocker is released.
type blockingCodec struct {
	callkernel.BytesCodec

	blocker *latch
}

func (c blockingCodec) Marshal(value any) ([]byte, error) {
	data, err := c.BytesCodec.Marshal(value)
	if string(data) == "response" {
		err = c.blocker.blockAttempt(context.Background(), nil, 0)
	}
	return data, err
}

func TestBurstAfterSmallResponsesEncodesEightAtOnce(t *testing.T) {
	ctx, caller, callee := newPair(t)
	ctx, cancel := context.WithTimeout(ctx, time.Minute) // Replaces the default timeout of a query.
	defer cancel()
	blocker, handlerContexts := newLatch(), make(chan context.Context, 32)
	defer blocker.release()
	export := callkernel.NewQuery[[]byte, []byte]("payments", "export", callkernel.WithCodec(blockingCodec{blocker: blocker}))
	startNode(caller)
	startNode(callee, func(k *callkernel.Kernel) {
		export.Handle(k, func(ctx context.Context, _ *callkernel.Tx, request []byte) ([]byte, error) {
			if len(request) == 0 {
				return nil, nil
			}
			handlerContexts <- ctx
			return []byte("response"), nil
		})
	})
	for range 20 {
		_, err := export.Run(ctx, caller.Kernel, "key", nil)
		require.NoError(t, err)
	}
	startQuery := func(ctx context.Context) context.Context {
		runInBackground(func() error {
			_, err := export.Run(ctx, caller.Kernel, "key", []byte("request"))
			return err
		})
		return receiveValue(t, handlerContexts)
	}
	for range 8 {
		startQuery(ctx)
		receiveValue(t, blocker.arrivals)
	}
	ninthCtx, cancelNinth := context.WithCancel(ctx)
	handlerCtx := startQuery(ninthCtx)
	cancelNinth()
	receiveValue(t, handlerCtx.Done())
	require.Empty(t, blocker.arrivals, "the ninth response has reached the codec")
}
