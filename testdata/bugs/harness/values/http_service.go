//go:build ignore

// Command http_service NAME HTTP_ADDRESS runs one node of the service "shop" of directory.yaml, with callkernelhttp.
package main

import (
	"context"
	"encoding/json"
	"log"
	"net/http"
	"os"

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
	book     = callkernel.NewMethod[order, order]("shop", "book", callkernel.WithOptionalRoutingKey())
	approve  = callkernel.NewMethod[order, order]("shop", "approve", callkernel.WithOptionalRoutingKey())
	approval = callkernel.NewSignal[order]("approval")
)

func setUpInstance(_ context.Context, k *callkernel.Kernel) error {
	book.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, received order) (order, error) { return received, nil })
	approve.Handle(k, func(ctx context.Context, run *callkernel.Run, _ order) (callkernel.CommitFunc[order], error) {
		received, err := approval.Wait(ctx, run, "approval")
		return func(context.Context, *callkernel.Tx) (order, error) { return received, nil }, err
	})
	return nil
}

func main() {
	directory, err := callkernel.LoadDirectory("directory.yaml")
	exitOnError(err)
	node, err := callkernel.OpenNode(context.Background(), callkernel.NodeConfig{
		Name: os.Args[1], DataDirectory: os.Args[1], Directory: directory, Insecure: true, Development: true, Setup: setUpInstance,
	})
	exitOnError(err)
	handler, err := callkernelhttp.NewHandler(node, callkernelhttp.Options{AllowAnonymous: true},
		callkernelhttp.ExposeMethod(book, nil), callkernelhttp.ExposeMethod(approve, nil), callkernelhttp.ExposeSignal(approval))
	exitOnError(err)
	http.Handle("/", handler)
	http.HandleFunc("/kernel_count", func(writer http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(writer).Encode(len(node.ListKernels()))
	})
	exitOnError(http.ListenAndServe(os.Args[2], nil))
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
