package main

import (
	"context"
	"encoding/json"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

// price has an unmarshaler that sets a default.
type price struct {
	Amount   float64 `json:"amount"`
	Total    float64 `json:"total,omitempty"`
	Rate     float32 `json:"rate,omitempty"`
	Count    int64   `json:"count,omitempty"`
	Currency string  `json:"currency"`
}

func (p *price) UnmarshalJSON(document []byte) error {
	type plainPrice price
	p.Currency = "EUR"
	return json.Unmarshal(document, (*plainPrice)(p))
}

type order struct {
	Name     string            `json:"name"`
	Position *[2]float64       `json:"position"`
	Raw      json.RawMessage   `json:"raw,omitempty"`
	Untyped  any               `json:"untyped,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
	Price    *price            `json:"price,omitempty"`
	Weight   float32           `json:"weight,omitempty"`
	Digest   [4]byte           `json:"digest,omitzero"`
	Data     []byte            `json:"data,omitempty"`
}

var (
	book   = callkernel.NewMethod[order, order]("shop", "book", callkernel.WithOptionalRoutingKey())
	routes = []callkernelhttp.Route{callkernelhttp.ExposeMethod(book, nil)}
)

func setUpInstance(_ context.Context, k *callkernel.Kernel) error {
	book.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, received order) (order, error) { return received, nil })
	return nil
}
