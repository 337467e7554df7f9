package forwarding

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// Cancel commits a cancel request on the instance that made the call id. A burst waits for its window here, before it has requests and
// deep stacks, which the garbage collector would scan and double.
func (f *Forwarder) Cancel(ctx context.Context, id base.CallID) (base.CancelID, error) {
	if err := engine.CheckOutsideTransaction(ctx); err != nil {
		return base.CancelID{}, err
	}
	owner, err := f.findOwner(ctx, id)
	if err != nil {
		return base.CancelID{}, err
	}
	flow, err := f.acquireWindow(ctx, windowKey{instance: owner, kind: kindCancel}, flowKey{}, id.Counter, requestBytes)
	if err != nil {
		return base.CancelID{}, err
	}
	return f.sendCancel(ctx, flow, owner, id)
}

// sendCancel releases the window of flow.
//
//go:noinline
func (f *Forwarder) sendCancel(ctx context.Context, flow *requestFlow, owner string, id base.CallID) (base.CancelID, error) {
	defer f.releaseWindow(flow, requestBytes)
	defer f.recordDuration(flow, f.getTime())
	token := max(f.host.DrawRandom(), record.NoCancelToken+1)
	answer, err := f.sendRequest(ctx, &request{kind: kindCancel, instance: owner, callID: id, cancelToken: token})
	return answer.cancelID, err
}

// stoppedCallLifetime bounds how long after its retention a call can still be answered from a stoppedCallCache.
const stoppedCallLifetime = time.Second

// stoppedCallCache has the cancelled calls that another node has just returned to a WaitCancel, indexed by id. Each answers one wait for its
// result, which then needs no request. Forwarder.mutex guards it.
type stoppedCallCache [256]stoppedCall

type stoppedCall struct {
	call      *engine.Call
	expiresAt time.Duration
}

func (c *stoppedCallCache) getEntry(id base.CallID) *stoppedCall {
	return &c[id.Counter%base.RecordID(len(c))]
}

func (f *Forwarder) cacheStoppedCall(call *engine.Call) {
	expiresAt := f.getTime() + stoppedCallLifetime
	f.mutex.Lock()
	defer f.mutex.Unlock()
	entry := f.stoppedCalls.getEntry(call.ID)
	entry.call, entry.expiresAt = call, expiresAt
}

// takeStoppedCall returns nil unless the cache has the call id.
func (f *Forwarder) takeStoppedCall(id base.CallID) (call *engine.Call) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if entry := f.stoppedCalls.getEntry(id); entry.call != nil && entry.call.ID == id && f.getTime() < entry.expiresAt {
		call, entry.call = entry.call, nil
	}
	return call
}
