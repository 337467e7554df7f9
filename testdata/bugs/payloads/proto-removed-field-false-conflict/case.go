package main

import (
	"context"
	"net/url"
	"os"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/protocodec"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func declareCharge[Request any](request Request) serviceDeclaration {
	charge := callkernel.NewMethod[Request, Request]("booking", "charge", callkernel.WithCodec(protocodec.Codec{}))
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			charge.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request Request) (Request, error) { return request, nil })
		},
		operations: map[string]operation{"submit_charge": func(ctx context.Context, _ url.Values) (any, error) {
			return charge.Submit(ctx, node, "order-1", request)
		}},
	}
}

// Two generated messages stand for the releases of one. Both have an int64 with number 1, and only the first has number 2.
func declareService(release int) serviceDeclaration {
	switch {
	case release == 2:
		return declareCharge(&wrapperspb.Int64Value{Value: 500})
	case os.Getenv("CONTROL") == "1":
		return declareCharge(&durationpb.Duration{Seconds: 500})
	}
	return declareCharge(&durationpb.Duration{Seconds: 500, Nanos: 7})
}
