package main

import (
	"context"
	"net/url"
	"reflect"

	"github.com/gulmarfreight/callkernel"
)

func declareService(release int) serviceDeclaration {
	charge := callkernel.NewMethod[string, string]("booking", "charge")
	return serviceDeclaration{
		configureNode: func(config *callkernel.NodeConfig) {
			// Earlier releases lack the field.
			if hooks := reflect.ValueOf(config).Elem().FieldByName("ResultHooks"); release == 2 && hooks.IsValid() {
				hooks.Set(reflect.Append(hooks, reflect.ValueOf(charge)))
			}
		},
		registerHandlers: func(k *callkernel.Kernel) {
			charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, _ string) (string, error) {
				return "charged", insertEffect(ctx, tx, "charge")
			})
			if release == 2 {
				charge.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.Result[string, string]) error {
					return insertEffect(ctx, tx, "result")
				})
			}
		},
		operations: map[string]operation{"submit": func(ctx context.Context, _ url.Values) (any, error) {
			return charge.Submit(ctx, node, "order-17", "order-17")
		}},
	}
}
