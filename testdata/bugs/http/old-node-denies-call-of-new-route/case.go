package main

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

var (
	book     = callkernel.NewMethod[string, string]("booking", "book")
	approval = callkernel.NewSignal[string]("approval")
)

func handleBook(ctx context.Context, run *callkernel.Run, _ string) (callkernel.CommitFunc[string], error) {
	_, err := approval.Wait(ctx, run, "approval")
	return nil, err
}

// declareService has the handler of book in both releases, and its route only in release 2.
func declareService(release int) serviceDeclaration {
	service := serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) { book.Handle(k, handleBook) },
		routes:           []callkernelhttp.Route{callkernelhttp.ExposeSignal(approval)},
	}
	if release == 2 {
		service.routes = append(service.routes, callkernelhttp.ExposeMethod(book, nil))
	}
	return service
}
