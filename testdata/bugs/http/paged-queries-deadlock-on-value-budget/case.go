package main

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

type bookingFilter struct {
	ID                                                                                                 int
	Customer, Origin, Destination, Carrier, Truck, Dock, State, From, Until, Currency, Reference, Note string `json:",omitempty"`
}

var countFilters = callkernel.NewQuery[[]bookingFilter, int]("booking", "count_filters")

// declareService passes no nextPage in release 2, which is the control.
func declareService(release int) serviceDeclaration {
	getNextPage := func(request []bookingFilter, _ int) (next []bookingFilter, hasMore bool) { return request, false }
	if release == 2 {
		getNextPage = nil
	}
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			countFilters.Handle(k, func(_ context.Context, _ *callkernel.Tx, request []bookingFilter) (int, error) {
				return len(request), nil
			})
		},
		routes: []callkernelhttp.Route{callkernelhttp.ExposeQueryOnAll(countFilters, getNextPage)},
	}
}
