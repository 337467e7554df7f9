package main

import (
	"context"
	"net/url"

	"github.com/gulmarfreight/callkernel"
)

func declareService(int) serviceDeclaration {
	book := callkernel.NewMethod[string, string]("booking", "book")
	charge := callkernel.NewMethod[string, string]("booking", "charge")
	orderingKey := callkernel.WithOrderingKey("account-1")
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			charge.HandleTx(k, func(context.Context, *callkernel.Tx, string) (string, error) { return "charged", nil })
			book.Handle(k, func(ctx context.Context, _ *callkernel.Run, waitFunction string) (callkernel.CommitFunc[string], error) {
				id, err := charge.Submit(ctx, node, "charge-17", "order-17", orderingKey)
				if err != nil {
					return nil, err
				}
				if waitFunction == "Wait" {
					_, err = charge.Wait(ctx, k, id)
				} else {
					for _, err = range k.WatchStatus(ctx, id) {
					}
				}
				return func(context.Context, *callkernel.Tx) (string, error) {
					return "the wait ended with the code " + string(callkernel.GetCode(err)), nil
				}, ctx.Err()
			})
		},
		operations: map[string]operation{"submit": func(ctx context.Context, parameters url.Values) (any, error) {
			return book.SubmitAndWait(ctx, node, "order-17", parameters.Get("wait_function"), orderingKey)
		}},
	}
}
