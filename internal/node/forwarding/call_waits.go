package forwarding

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// WaitInAttempt is WaitForCall within engine.WaitInAttempt.
func (f *Forwarder) WaitInAttempt(
	ctx context.Context, id base.CallID, payloads engine.Payloads, condition record.WaitCondition, read func(*engine.Call) error,
) error {
	waitForCall := func() error { return f.WaitForCall(ctx, id, payloads, condition, read) }
	if !engine.IsWaitOfAttempt(ctx) || engine.CheckOutsideTransaction(ctx) != nil {
		return waitForCall()
	}
	owner, err := f.findOwner(ctx, id)
	if err != nil {
		return err
	}
	return engine.WaitInAttempt(ctx, owner, id, condition, engine.MayKeepSlot, waitForCall)
}
