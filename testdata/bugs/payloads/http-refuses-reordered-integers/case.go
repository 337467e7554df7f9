package main

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

type sortedIDs []int64

func (s *sortedIDs) UnmarshalJSON(document []byte) error {
	err := json.Unmarshal(document, (*[]int64)(s))
	slices.Sort(*s)
	return err
}

func declareService(int) serviceDeclaration {
	ship := callkernel.NewMethod[sortedIDs, []int64]("booking", "ship")
	return serviceDeclaration{
		routes: []callkernelhttp.Route{callkernelhttp.ExposeMethod(ship, nil)},
		registerHandlers: func(k *callkernel.Kernel) {
			ship.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, ids sortedIDs) ([]int64, error) { return ids, nil })
		},
	}
}
