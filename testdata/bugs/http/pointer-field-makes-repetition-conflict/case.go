package main

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

type chargeV1 struct {
	Cents    int `json:"cents"`
	Discount int `json:"discount"`
}

// chargeV2 changes a field to a type that holds each earlier value exactly, which docs/payloads.md allows.
type chargeV2 struct {
	Cents    int  `json:"cents"`
	Discount *int `json:"discount"`
}

func declareCharge[Request any]() serviceDeclaration {
	charge := callkernel.NewMethod[Request, string]("booking", "charge")
	handleCharge := func(ctx context.Context, tx *callkernel.Tx, _ Request) (string, error) {
		return "charged", insertEffect(ctx, tx, "charge")
	}
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) { charge.HandleTx(k, handleCharge) },
		routes:           []callkernelhttp.Route{callkernelhttp.ExposeMethod(charge, nil)},
	}
}

func declareService(release int) serviceDeclaration {
	if release == 1 {
		return declareCharge[chargeV1]()
	}
	return declareCharge[chargeV2]()
}
