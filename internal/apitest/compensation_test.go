package apitest_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// logMatcher is a log destination that notes whether a record has contained text.
type logMatcher struct {
	text     string
	hasMatch atomic.Bool
}

func watchLog(node *kerneltest.Node, text string) *logMatcher {
	matcher := &logMatcher{text: text}
	node.Config.Logger = slog.New(slog.NewTextHandler(matcher, nil))
	return matcher
}

func (m *logMatcher) Write(line []byte) (int, error) {
	if strings.Contains(string(line), m.text) {
		m.hasMatch.Store(true)
	}
	return len(line), nil
}

// chargeAndDecline is a handler of book that fails after its child is done.
var chargeAndDecline = handleLong(book, func(ctx context.Context, run *callkernel.Run, request int) error {
	_, err := charge.RunChild(ctx, run, "charge", request)
	return errors.Join(err, callkernel.Permanent(errDeclined))
})

func TestCompensationAndItsDescendantsOutlastRetryLimit(t *testing.T) {
	t.Parallel()
	undo := callkernel.NewMethod[int, int]("payments", "undo")
	callOnCompensate := func(method intMethod) registration {
		return func(k *callkernel.Kernel) {
			charge.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, child intResult) error {
				_, err := method.Call(ctx, tx, child.Request)
				return err
			})
		}
	}
	callRefund := func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := refund.Call(ctx, tx, 7)
		return err
	}
	for name, test := range map[string]struct{ atParent, atCallee registration }{
		"OnCompensate": {callOnCompensate(refund), func(*callkernel.Kernel) {}},
		"OnAbort": {func(k *callkernel.Kernel) {
			book.OnAbort(k, func(context.Context, *callkernel.AbortedRun, int) (callkernel.TxFunc, error) { return callRefund, nil })
		}, func(*callkernel.Kernel) {}},
		"Update in OnAbort": {func(k *callkernel.Kernel) {
			book.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
				return nil, k.Update(ctx, callRefund)
			})
		}, func(*callkernel.Kernel) {}},
		"child": {callOnCompensate(undo), func(k *callkernel.Kernel) {
			undo.Handle(k, func(ctx context.Context, run *callkernel.Run, request int) (intCommit, error) {
				_, err := refund.RunChild(ctx, run, "refund", request)
				return nil, err
			})
		}},
		"call of a short handler": {callOnCompensate(undo), func(k *callkernel.Kernel) {
			undo.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, _ int) (int, error) { return 0, callRefund(ctx, tx) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			_, parent, callee := newPair(t)
			var isRepaired atomic.Bool
			var failureCount atomic.Int32
			log := watchLog(callee, "a compensation failed")
			startNode(callee, handleCharge, test.atCallee, func(k *callkernel.Kernel) {
				refund.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
					if !isRepaired.Load() {
						failureCount.Add(1)
						return 0, errTransient
					}
					return 0, insertEffect(ctx, tx, "refund", request)
				}, quickRetries)
			})
			startNode(parent, chargeAndDecline, test.atParent)
			kerneltest.Call(parent, book, 7)
			kerneltest.WaitUntil(t, "more failures than MaxAttempts", func() bool { return failureCount.Load() > 4 })
			kerneltest.WaitUntil(t, "exactly one instance counts the compensation", func() bool {
				return getMethodStats(callee, "payments.refund").FailingCompensations+getMethodStats(parent, "payments.refund").FailingCompensations == 1
			})
			require.True(t, log.hasMatch.Load())

			callee.Restart()
			isRepaired.Store(true)
			waitForEffects(t, callee, "refund", 7)
		})
	}
}

func TestCompensationOutlastsRejectionTimeout(t *testing.T) {
	_, parent, callee := newPair(t)
	parent.Config.RejectionTimeout = time.Millisecond
	startNode(callee, handleCharge)
	startNode(parent, chargeAndDecline, refundCharges)
	kerneltest.Call(parent, book, 7)
	kerneltest.WaitUntil(t, "3 rejections", func() bool { return parent.GetStats().Events["call_rebound"] >= 3 })
	callee.Stop()
	startNode(callee, handleCharge, handleRefund)
	waitForEffects(t, callee, "refund", 7)
}

func TestPermanentFailureOfCompensationIsLogged(t *testing.T) {
	_, parent, callee := newPair(t)
	log := watchLog(parent, `level=ERROR msg="a compensation has failed`)
	startNode(callee, handleCharge, func(k *callkernel.Kernel) {
		refund.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, callkernel.Permanent(errDeclined) })
	})
	startNode(parent, chargeAndDecline, refundCharges)
	kerneltest.Call(parent, book, 7)
	kerneltest.WaitUntil(t, "the log record", log.hasMatch.Load)
}

func TestCallerLogsOnlyErrorCodeOfOpenCompensation(t *testing.T) {
	_, parent, callee := newPair(t)
	log := watchLog(parent, " code=provider_down\n")
	startNode(callee, handleCharge, handleLong(refund, func(context.Context, *callkernel.Run, int) error {
		return callkernel.NewError("provider_down", "card 4111 cannot be refunded")
	}))
	startNode(parent, chargeAndDecline, func(k *callkernel.Kernel) {
		charge.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.Result[int, int]) error {
			_, err := refund.Call(ctx, tx, 1)
			return err
		})
	})
	kerneltest.Call(parent, book, 1)
	kerneltest.WaitUntil(t, "the warning ends with the error's code", log.hasMatch.Load)
}
