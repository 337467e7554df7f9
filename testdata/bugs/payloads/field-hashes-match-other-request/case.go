package main

import (
	"context"
	"net/url"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

type money struct {
	Cents int `json:"cents"`
}

// Insurance is an optional group of members of an order.
type Insurance struct {
	InsuredValue money `json:"insured_value"`
}

type order struct {
	ID string `json:"id"`
	*Insurance
}

func declareService(int) serviceDeclaration {
	book := callkernel.NewMethod[order, order]("booking", "book")
	return serviceDeclaration{
		routes:        []callkernelhttp.Route{callkernelhttp.ExposeMethod(book, nil)},
		configureNode: func(config *callkernel.NodeConfig) { config.Retention = time.Second },
		registerHandlers: func(k *callkernel.Kernel) {
			book.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request order) (order, error) { return request, nil })
		},
		operations: map[string]operation{"is_request_expired": func(ctx context.Context, parameters url.Values) (any, error) {
			id, err := callkernel.ParseCallID(parameters.Get("id"))
			for _, k := range node.ListKernels() {
				isExpired := false
				err := k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					result, err := book.GetResult(ctx, tx, id)
					isExpired = result.IsRequestExpired
					return err
				})
				return isExpired, err
			}
			return false, err
		}},
	}
}
