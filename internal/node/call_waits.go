package node

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// WaitInAttempt is WaitForCall within engine.WaitInAttempt.
func (n *Node) WaitInAttempt(
	ctx context.Context, id base.CallID, payloads engine.Payloads, condition record.WaitCondition, read func(*engine.Call) error,
) error {
	waitForCall := func() error { return n.WaitForCall(ctx, id, payloads, condition, read) }
	if !engine.IsInAttempt(ctx) || engine.CheckOutsideTransaction(ctx) != nil {
		return waitForCall()
	}
	owner, err := n.findOwner(ctx, id)
	if err != nil {
		return err
	}
	return engine.WaitInAttempt(ctx, owner, id, condition, engine.MayKeepSlot, waitForCall)
}
