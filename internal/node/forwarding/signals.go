package forwarding

import (
	"cmp"
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// SendSignal commits signal on the instance that made its call. It needs an idempotency key, since a failover repeats the request.
func (f *Forwarder) SendSignal(ctx context.Context, signal *protocol.SignalRequest) error {
	if err := cmp.Or(engine.CheckOutsideTransaction(ctx), checkKeyedPayloadSize("signal", signal.Payload, base.MaxSignalBytes)); err != nil {
		return err
	}
	owner, err := f.findOwner(ctx, signal.Call)
	if err != nil {
		return err
	}
	sender, err := engine.GetSignalSender(ctx)
	if err != nil {
		return err
	}
	_, err = f.sendRequest(ctx, &request{kind: kindSignal, instance: owner, callID: signal.Call, signalSender: sender, call: protocol.CallRequest{
		Method: base.MethodName{Name: signal.Name}, Payload: signal.Payload, TrailerBytes: signal.TrailerBytes, IdempotencyKey: signal.IdempotencyKey,
	}})
	return err
}

// executeSignal executes a request of kindSignal.
func executeSignal(ctx context.Context, running *engine.Engine, message *request) error {
	call := &message.call
	if err := base.ValidateName("signal", call.Method.Name); err != nil {
		return err
	}
	return running.UpdateForRequest(ctx, engine.GetMethodSource(call.Method), func(_ context.Context, tx *engine.Tx) error {
		return tx.SendSignal(&protocol.SignalRequest{
			Signal: wire.Signal{Name: call.Method.Name, Payload: call.Payload},
			Call:   message.callID, TrailerBytes: call.TrailerBytes, IdempotencyKey: call.IdempotencyKey, Sender: message.signalSender,
		})
	})
}
