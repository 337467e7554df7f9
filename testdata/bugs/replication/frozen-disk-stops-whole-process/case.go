package main

import (
	"context"
	"net/url"
	"time"

	"github.com/gulmarfreight/callkernel"
)

var charge = callkernel.NewMethod[string, string]("booking", "charge")

func declareService(int) serviceDeclaration {
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, key string) (string, error) {
				return key, insertEffect(ctx, tx, key)
			})
		},
		operations: map[string]operation{
			"submit": func(ctx context.Context, parameters url.Values) (any, error) {
				ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
				defer cancel()
				return charge.Submit(ctx, node, parameters.Get("key"), parameters.Get("key"), callkernel.WithRoutingKey(parameters.Get("key")))
			},
		},
	}
}
