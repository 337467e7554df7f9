package main

import (
	"context"
	"net/url"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

type backfillV1 struct {
	Table string `json:"table"`
	Rows  int    `json:"rows"`
}

// backfillV2 declares a rename, as docs/payloads.md describes.
type backfillV2 struct {
	Table     string `json:"table"`
	BatchRows int    `json:"batch_rows" callkernel:"formerly=rows"`
}

func declareBackfill[Request any]() serviceDeclaration {
	backfill := callkernel.NewMethod[Request, string]("booking", "backfill")
	registerHandlers := func(k *callkernel.Kernel) {
		backfill.Handle(k, func(ctx context.Context, run *callkernel.Run, _ Request) (callkernel.CommitFunc[string], error) {
			if k.Instance().Name == "booking.1" { // The backfill of this instance outlasts the case.
				return nil, run.Sleep(ctx, "backfill", 3*time.Hour)
			}
			return nil, nil
		})
	}
	isRequestExpired := func(ctx context.Context, parameters url.Values) (any, error) {
		id, err := callkernel.ParseCallID(parameters.Get("id"))
		isExpired := false
		for _, k := range node.ListKernels() {
			_ = k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error { // Only one instance has the call.
				result, err := backfill.GetResult(ctx, tx, id)
				isExpired = isExpired || err == nil && result.IsRequestExpired
				return err
			})
		}
		return isExpired, err
	}
	return serviceDeclaration{
		operations:       map[string]operation{"is_request_expired": isRequestExpired},
		registerHandlers: registerHandlers,
		routes:           []callkernelhttp.Route{callkernelhttp.ExposeMethodOnAll(backfill)},
		configureNode:    func(config *callkernel.NodeConfig) { config.Retention = time.Second },
	}
}

func declareService(release int) serviceDeclaration {
	if release == 1 {
		return declareBackfill[backfillV1]()
	}
	return declareBackfill[backfillV2]()
}
