package main

import (
	"context"
	"encoding/json"
	"net/url"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

// customCodec has no fingerprint, like protocodec.
type customCodec struct{}

func (customCodec) Marshal(value any) ([]byte, error) { return json.Marshal(value) }

func (customCodec) Unmarshal(data []byte, target any) error { return json.Unmarshal(data, target) }

func declareService(int) serviceDeclaration {
	book := callkernel.NewMethod[string, string]("booking", "book", callkernel.WithCodec(customCodec{}))
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			book.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, customer string) (string, error) {
				return "booking of " + customer, insertEffect(ctx, tx, customer)
			})
		},
		routes: []callkernelhttp.Route{callkernelhttp.ExposeMethod(book, nil)},
		operations: map[string]operation{"submit": func(ctx context.Context, parameters url.Values) (any, error) {
			return book.Submit(ctx, node, parameters.Get("key"), "acme", callkernel.WithDelay(time.Hour))
		}},
	}
}
