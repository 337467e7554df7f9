package main

import (
	"context"
	"os"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
	"github.com/gulmarfreight/callkernel/protocodec"
	"google.golang.org/protobuf/cmd/protoc-gen-go/testdata/retention"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// handleCharge returns a generated message whose oneof O has the int64 field I.
func handleCharge(context.Context, *callkernel.Tx, *wrapperspb.StringValue) (*retention.TopLevelMessage, error) {
	chargeID := int64(1799503089123456789)
	if os.Getenv("CONTROL") == "1" {
		chargeID = 500
	}
	return &retention.TopLevelMessage{O: &retention.TopLevelMessage_I{I: chargeID}}, nil
}

func declareService(int) serviceDeclaration {
	charge := callkernel.NewMethod[*wrapperspb.StringValue, *retention.TopLevelMessage]("booking", "charge", callkernel.WithCodec(protocodec.Codec{}))
	return serviceDeclaration{
		routes:           []callkernelhttp.Route{callkernelhttp.ExposeMethod(charge, nil)},
		registerHandlers: func(k *callkernel.Kernel) { charge.HandleTx(k, handleCharge) },
	}
}
