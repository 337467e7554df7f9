package main

import (
	"context"
	"os"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/protocodec"
	opaque "google.golang.org/protobuf/cmd/protoc-gen-go/testdata/nameclash/test_name_clash_opaque3"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func declareCharge[Response any](response Response) serviceDeclaration {
	charge := callkernel.NewMethod[*wrapperspb.StringValue, Response]("booking", "charge", callkernel.WithCodec(protocodec.Codec{}))
	return serviceDeclaration{
		routes: []callkernelhttp.Route{callkernelhttp.ExposeMethod(charge, nil)},
		registerHandlers: func(k *callkernel.Kernel) {
			charge.HandleTx(k, func(context.Context, *callkernel.Tx, *wrapperspb.StringValue) (Response, error) { return response, nil })
		},
	}
}

func declareService(int) serviceDeclaration {
	if os.Getenv("CONTROL") == "1" {
		return declareCharge(wrapperspb.Int32(500))
	}
	return declareCharge(opaque.M0_builder{I1: 500}.Build()) // protoc-gen-go has generated it with the opaque API.
}
