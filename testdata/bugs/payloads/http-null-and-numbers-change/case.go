package main

import (
	"context"
	"encoding/json"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

type limit struct {
	MaxCents int `json:"max_cents"`
}

// order sets a default with the usual alias pattern.
type order struct {
	Quantity   int            `json:"quantity"`
	Attributes map[string]any `json:"attributes"`
}

func (o *order) UnmarshalJSON(data []byte) error {
	type plainOrder order
	*o = order{Quantity: 1}
	return json.Unmarshal(data, (*plainOrder)(o))
}

type optional[T any] struct{ value *T }

func (o optional[T]) MarshalJSON() ([]byte, error)     { return json.Marshal(o.value) }
func (o *optional[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &o.value) }

type price struct {
	Amount optional[float32] `json:"amount"`
}

func declareEcho[T any](service *serviceDeclaration, name string) {
	method, registerOthers := callkernel.NewMethod[T, T]("booking", name), service.registerHandlers
	service.routes = append(service.routes, callkernelhttp.ExposeMethod(method, nil))
	service.registerHandlers = func(k *callkernel.Kernel) {
		registerOthers(k)
		method.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request T) (T, error) { return request, nil })
	}
}

func declareService(int) serviceDeclaration {
	service := serviceDeclaration{registerHandlers: func(*callkernel.Kernel) {}}
	declareEcho[limit](&service, "limit")
	declareEcho[[]float64](&service, "temperatures")
	declareEcho[order](&service, "order")
	declareEcho[price](&service, "price")
	return service
}
