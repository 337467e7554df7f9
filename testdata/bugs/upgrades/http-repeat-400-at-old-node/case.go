package main

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

type orderV1 struct {
	Cents int `json:"cents"`
}

// orderV2 adds a field, which docs/payloads.md allows.
type orderV2 struct {
	Cents int    `json:"cents"`
	Note  string `json:"note"`
}

func declareCharge[Order any]() serviceDeclaration {
	charge := callkernel.NewMethod[Order, string]("booking", "charge")
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, _ Order) (string, error) {
				return "charged", insertEffect(ctx, tx, "order-17")
			})
		},
		routes: []callkernelhttp.Route{callkernelhttp.ExposeMethod(charge, nil)},
	}
}

func declareService(release int) serviceDeclaration {
	if release == 1 {
		return declareCharge[orderV1]()
	}
	return declareCharge[orderV2]()
}
