package forwarding

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// InstanceCall is a call of a submission for protocol.AllInstances. The answer to that has their list instead of a response.
type InstanceCall struct {
	Instance string
	ID       base.CallID
}

func codeInstanceCalls(c *binenc.Coder, calls *[]InstanceCall) {
	binenc.Slice(c, calls, func(c *binenc.Coder, call *InstanceCall) {
		binenc.String(c, &call.Instance)
		c.CallID(&call.ID)
	})
}

// SubmitAll is Submit for a call to protocol.AllInstances.
func (f *Forwarder) SubmitAll(ctx context.Context, call *protocol.CallRequest) (calls []InstanceCall, _ error) {
	answer, err := f.submitToKeyOwner(ctx, call, false)
	if err != nil {
		return nil, err
	}
	decoder := binenc.NewDecoder(answer.call.Response.Data)
	codeInstanceCalls(&decoder, &calls)
	err = decoder.Err()
	for index := 0; index < len(calls) && err == nil; index++ {
		err = f.noteSubmittedCall(ctx, calls[index].ID, answer.instance)
	}
	if err != nil {
		return nil, err
	}
	return calls, nil
}

// listSubmittedCalls returns the calls that a submission stands for.
func listSubmittedCalls(tx *engine.Tx, submitted *protocol.CallRequest) ([]protocol.CallRequest, error) {
	names, err := tx.ListInstanceNames(submitted.Method.Service)
	if err != nil {
		return nil, err
	}
	if len(names)*len(submitted.Payload) > base.MaxTransactionBytes {
		return nil, base.Errorf(base.CodePayloadTooLarge, "a request of %d bytes for each of %d instances exceeds the %d MiB of one transaction",
			len(submitted.Payload), len(names), base.MaxTransactionBytes>>20)
	}
	calls := make([]protocol.CallRequest, len(names))
	for index, name := range names {
		calls[index] = submitted.CopyForInstance(name)
	}
	return calls, nil
}

// submitToAllInstances is submitCall for protocol.AllInstances. The first call decides on acceptance, since they all have one key.
func submitToAllInstances(tx *engine.Tx, submitted *protocol.CallRequest, askedOwners []record.FormerOwner) (result submission, _ error) {
	calls, err := listSubmittedCalls(tx, submitted)
	if err == nil {
		result, err = submitCall(tx, &calls[0], askedOwners)
	}
	if err != nil || !result.isAccepted {
		return result, err
	}
	made := []InstanceCall{{calls[0].Instance, result.id}}
	for index := 1; index < len(calls); index++ {
		id, err := tx.CallWithoutInterceptor(&calls[index])
		if err != nil {
			return result, err
		}
		made = append(made, InstanceCall{calls[index].Instance, id})
	}
	encoder := binenc.NewEncoder(nil)
	codeInstanceCalls(&encoder, &made)
	result.encodedCalls = encoder.Buffer()
	return result, nil
}

// QueryTarget selects the instance of a query, by RoutingKey unless IsByName is set.
type QueryTarget struct {
	RoutingKey, Instance string
	IsByName             bool
}

func (f *Forwarder) findQueryTarget(service string, target QueryTarget) (instance string, _ error) {
	if target.IsByName {
		return target.Instance, f.options.GetDirectory().CheckInstance(service, target.Instance)
	}
	if err := base.ValidateKey("routing key", target.RoutingKey); err != nil {
		return "", err
	}
	return f.findKeyOwner(service, target.RoutingKey)
}

// ListInstanceNames returns the sorted instances of service, or an error if the directory has none.
func (f *Forwarder) ListInstanceNames(service string) ([]string, error) {
	return f.options.GetDirectory().RequireServiceNames(service)
}

// GetScheduler returns the scheduler on which concurrent queries must run.
func (f *Forwarder) GetScheduler() base.Scheduler { return f.scheduler }
