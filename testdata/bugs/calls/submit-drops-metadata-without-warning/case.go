package main

import (
	"context"
	"errors"
	"net/url"
	"strings"

	ck "github.com/gulmarfreight/callkernel"
)

// baggageInterceptor adds an entry that exceeds the limit of the metadata.
type baggageInterceptor struct{}

func (baggageInterceptor) InterceptCall(_ context.Context, _ string, setMetadata func(key, value string)) {
	setMetadata("baggage", strings.Repeat("x", 8192))
}

func (baggageInterceptor) InterceptExecution(ctx context.Context, _ ck.CallInfo) (context.Context, func(error)) {
	return ctx, func(error) {}
}

func registerHandlers(k *ck.Kernel) {
	if *service == "booking" {
		Book.HandleTx(k, newEffectHandler("booked"))
	}
}

func init() {
	configureNode = func(config *ck.NodeConfig) { config.Interceptor = baggageInterceptor{} }
	handleRoute("/call", func(ctx context.Context, _ url.Values, _ ck.CallID) (any, error) {
		for _, k := range node.ListKernels() {
			return Book.CallAndWait(ctx, k, Request{})
		}
		return nil, errors.New("this node runs no instance")
	})
}
