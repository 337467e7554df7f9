package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const (
	pollCount = 8
	// maxPollTimeout is about the duration of a call, so that contexts end while results are delivered.
	maxPollTimeout = 8 * time.Millisecond
)

// pollCall reads a call in every way, one read at a time. The kernel reuses the memory of waits, so
// an abandoned one must not receive or disturb the answer of another.
func (a *application) pollCall(ctx context.Context, p *plan, id callkernel.CallID) {
	for range pollCount {
		pollCtx, cancel := context.WithTimeout(ctx, rand.N(maxPollTimeout)>>rand.IntN(8))
		if err := a.readCall(pollCtx, p, id); err != nil && !errors.Is(err, pollCtx.Err()) {
			a.recordLookupError(p.Token, err)
		}
		cancel()
	}
}

func (a *application) readCall(ctx context.Context, p *plan, id callkernel.CallID) (err error) {
	var status callkernel.Status
	switch rand.IntN(6) {
	case 0:
		status, err = a.kernel.GetStatus(ctx, id)
	case 1:
		err = a.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			status, err = tx.GetStatus(ctx, id)
			return err
		})
	case 2:
		for status, err = range a.kernel.WatchStatus(ctx, id) {
			if rand.IntN(2) == 0 {
				break
			}
		}
	default:
		return a.waitForResult(ctx, p, id)
	}
	if err == nil {
		a.record(describeStatus(statusPolled, p.Token, status))
	}
	return err
}

// waitForResult records the result of Wait, or returns the error with which the wait itself ended.
func (a *application) waitForResult(ctx context.Context, p *plan, id callkernel.CallID) error {
	response, err := methods[p.Kind].Wait(ctx, a.kernel, id)
	for _, cause := range []error{
		context.DeadlineExceeded, callkernel.ErrStopped, &callkernel.Error{Code: callkernel.CodeMoved},
		callkernel.ErrInDoubt, callkernel.ErrExpired,
	} {
		if errors.Is(err, cause) {
			return err
		}
	}
	a.record(event{Kind: waitReturned, Token: p.Token, Value: p.trimResponse(response)}.withError(err))
	return nil
}
