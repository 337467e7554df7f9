package main

import (
	"context"
	"net/url"
	"time"

	"github.com/gulmarfreight/callkernel"
)

type invoice[Key comparable] struct{ CentsByDock map[Key]int }

// declareInvoiceService has a method whose handler returns the sum of the amounts that it has received.
func declareInvoiceService[Key comparable](request invoice[Key]) serviceDeclaration {
	method := callkernel.NewMethod[invoice[Key], int]("booking", "charge")
	operations := map[string]operation{
		"submit": func(ctx context.Context, _ url.Values) (any, error) {
			return method.Submit(ctx, node, "invoice-1", request, callkernel.WithDelay(15*time.Second))
		},
		"wait": func(ctx context.Context, parameters url.Values) (any, error) {
			id, _ := callkernel.ParseCallID(parameters.Get("id"))
			return method.WaitAt(ctx, node, id)
		},
	}
	return serviceDeclaration{operations: operations, registerHandlers: func(k *callkernel.Kernel) {
		method.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request invoice[Key]) (totalCents int, _ error) {
			for _, cents := range request.CentsByDock {
				totalCents += cents
			}
			return totalCents, nil
		})
	}}
}

func declareService(release int) serviceDeclaration {
	if release == 2 {
		return declareInvoiceService(invoice[int]{})
	}
	return declareInvoiceService(invoice[string]{map[string]int{"7": 500, "07": 300}})
}
