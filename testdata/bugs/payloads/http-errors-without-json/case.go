package main

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

type document struct {
	ID   string `json:"id"`
	Text string `json:"text"`
}

func declareService(int) serviceDeclaration {
	upload := callkernel.NewMethod[*document, int]("booking", "upload")
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			upload.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request *document) (int, error) {
				return len(request.Text), nil
			})
		},
		routes: []callkernelhttp.Route{callkernelhttp.ExposeMethod(upload, func(request *document) string { return request.ID })},
	}
}
