package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// optional is the wrapper of payloads/json-rename-inside-wrapper.
type optional[T any] struct{ value *T }

func (o optional[T]) MarshalJSON() ([]byte, error)     { return json.Marshal(o.value) }
func (o *optional[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &o.value) }

type order[T any] struct {
	Content T `json:"content"`
}

type timedCharge struct {
	time.Time
	Cents int
}

type waybill[T any] struct {
	Number T `json:"number"`
}

type depositV1 struct {
	Cents int `json:"cents,omitempty"`
}

type depositV2 struct {
	AmountCents int `json:"amount_cents,omitempty" callkernel:"formerly=cents"`
}

// declareMethod adds the operation name, which calls a handler of type Received with sent, and returns what arrived, or "refused".
func declareMethod[Sent, Received any](service *serviceDeclaration, name string, sent Sent, getContent func(Received) any) {
	registerOthers := service.registerHandlers
	service.registerHandlers = func(k *callkernel.Kernel) {
		registerOthers(k)
		callkernel.NewMethod[order[Received], string]("booking", name).HandleTx(k,
			func(_ context.Context, _ *callkernel.Tx, request order[Received]) (string, error) {
				return fmt.Sprintf("%#v", getContent(request.Content)), nil
			})
	}
	service.operations[name] = func(ctx context.Context, _ url.Values) (any, error) {
		method := callkernel.NewMethod[order[Sent], string]("booking", name)
		id, err := method.Submit(ctx, node, name, order[Sent]{sent})
		for ; err == nil; time.Sleep(50 * time.Millisecond) {
			var status callkernel.Status
			if status, err = node.GetStatus(ctx, id); status.State.IsFinal() {
				return method.WaitAt(ctx, node, id)
			} else if callkernel.GetCode(status.Err) == callkernel.CodeInvalidPayload {
				err = status.Err
			}
		}
		if callkernel.GetCode(err) == callkernel.CodeInvalidPayload {
			return "refused", nil
		}
		return nil, err
	}
}

func declareVariant[Sent, Received any](service *serviceDeclaration, name string, sent Sent, getContent func(Received) any) {
	if os.Getenv("CONTROL") == "1" { // A pointer has the same documents.
		declareMethod(service, name, &sent, func(received *Received) any { return getContent(*received) })
	} else {
		declareMethod(service, name, optional[Sent]{&sent}, func(received optional[Received]) any { return getContent(*received.value) })
	}
}

func declareService(int) serviceDeclaration {
	service := serviceDeclaration{registerHandlers: func(*callkernel.Kernel) {}, operations: map[string]operation{}}
	declareVariant(&service, "embedded_marshaler", timedCharge{time.Unix(1e9, 0).UTC(), 500}, func(c timedCharge) any { return c.Cents })
	declareVariant(&service, "string_to_bytes", "MSKU12345678", func(number []byte) any { return string(number) })
	declareVariant(&service, "bytes_to_string", waybill[[]byte]{[]byte("MSKU12345678")}, func(w waybill[string]) any { return w.Number })
	declareVariant(&service, "rename_in_map", map[string]depositV1{"a": {500}}, func(d map[string]depositV2) any { return d["a"].AmountCents })
	return service
}
