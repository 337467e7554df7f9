package main

import (
	"context"
	"encoding/json"
	"net/url"
	"os"
	"reflect"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// shipment encodes a zero DeliveredAt as null, with the usual alias pattern.
type shipment struct {
	ID          string    `json:"id"`
	DeliveredAt time.Time `json:"delivered_at"`
}

type encodedShipment struct {
	ID          string     `json:"id"`
	DeliveredAt *time.Time `json:"delivered_at"`
}

func (s shipment) MarshalJSON() ([]byte, error) {
	encoded := encodedShipment{ID: s.ID}
	if !s.DeliveredAt.IsZero() {
		encoded.DeliveredAt = &s.DeliveredAt
	}
	return json.Marshal(encoded)
}

func (s *shipment) UnmarshalJSON(data []byte) error {
	var encoded encodedShipment
	err := json.Unmarshal(data, &encoded)
	if *s = (shipment{ID: encoded.ID}); encoded.DeliveredAt != nil {
		s.DeliveredAt = *encoded.DeliveredAt
	}
	return err
}

// nullable has the representation of oapi-codegen's nullable.Nullable.
type nullable[T any] map[bool]T

func (n nullable[T]) MarshalJSON() ([]byte, error) { return json.Marshal(n[true]) }

func (n *nullable[T]) UnmarshalJSON(data []byte) error {
	var value T
	err := json.Unmarshal(data, &value)
	*n = nullable[T]{true: value}
	return err
}

type address struct {
	City  string   `json:"city"`
	Lines []string `json:"lines"`
}

// declareVariant adds the operations NAME_request and NAME_response, which report whether value arrives in that role.
func declareVariant[T any](service *serviceDeclaration, name string, value T) {
	consume := callkernel.NewMethod[T, bool]("booking", name+"_request")
	produce := callkernel.NewMethod[string, T]("booking", name+"_response")
	registerOthers := service.registerHandlers
	service.registerHandlers = func(k *callkernel.Kernel) {
		registerOthers(k)
		consume.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request T) (bool, error) {
			return reflect.DeepEqual(request, value), nil
		})
		produce.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, key string) (T, error) {
			return value, insertEffect(ctx, tx, key)
		})
	}
	service.operations[name+"_request"] = func(ctx context.Context, _ url.Values) (any, error) {
		id, err := consume.Submit(ctx, node, name, value)
		for ; err == nil; time.Sleep(50 * time.Millisecond) {
			var status callkernel.Status
			if status, err = node.GetStatus(ctx, id); status.State.IsFinal() {
				return consume.WaitAt(ctx, node, id)
			} else if callkernel.GetCode(status.Err) == callkernel.CodeInvalidPayload {
				return nil, status.Err
			}
		}
		return nil, err
	}
	service.operations[name+"_response"] = func(ctx context.Context, _ url.Values) (any, error) {
		response, err := produce.SubmitAndWait(ctx, node, name, name)
		return reflect.DeepEqual(response, value), err
	}
}

func declareService(int) serviceDeclaration {
	service := serviceDeclaration{registerHandlers: func(*callkernel.Kernel) {}, operations: map[string]operation{}}
	sent, destination := shipment{ID: "s-1"}, address{City: "Oslo"}
	if os.Getenv("CONTROL") == "1" {
		sent.DeliveredAt, destination.Lines = time.Unix(1e9, 0).UTC(), []string{"Pier 1"}
	}
	declareVariant(&service, "shipment", sent)
	declareVariant(&service, "nullable", nullable[address]{true: destination})
	return service
}
