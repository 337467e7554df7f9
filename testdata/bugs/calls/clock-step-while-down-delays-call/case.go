package main

import (
	"context"
	"net/url"

	"github.com/gulmarfreight/callkernel"
)

func declareService(release int) serviceDeclaration {
	charge := callkernel.NewMethod[string, string]("booking", "charge")
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			if release == 2 {
				charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, _ string) (string, error) {
					return "charged", insertEffect(ctx, tx, "charge")
				})
			}
		},
		operations: map[string]operation{"submit": func(ctx context.Context, parameters url.Values) (any, error) {
			return charge.Submit(ctx, node, parameters.Get("key"), "order")
		}},
	}
}
