package main

import (
	"context"
	"encoding/json"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

type manifest[Document ~[]byte | ~string] struct {
	Document Document `json:"document"`
}

// declareStore declares a method that waits for a signal, and then returns the content of the field of its request.
func declareStore[Document ~[]byte | ~string]() serviceDeclaration {
	store, approval := callkernel.NewMethod[manifest[Document], string]("booking", "store"), callkernel.NewSignal[string]("approval")
	handleStore := func(ctx context.Context, run *callkernel.Run, request manifest[Document]) (callkernel.CommitFunc[string], error) {
		_, err := approval.Wait(ctx, run, "approval")
		return func(context.Context, *callkernel.Tx) (string, error) { return string(request.Document), nil }, err
	}
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) { store.Handle(k, handleStore) },
		routes:           []callkernelhttp.Route{callkernelhttp.ExposeMethod(store, nil), callkernelhttp.ExposeSignal(approval)},
	}
}

// declareService changes the field to json.RawMessage in release 2, and to string in release 3, which is the control.
func declareService(release int) serviceDeclaration {
	return []func() serviceDeclaration{declareStore[[]byte], declareStore[json.RawMessage], declareStore[string]}[release-1]()
}
