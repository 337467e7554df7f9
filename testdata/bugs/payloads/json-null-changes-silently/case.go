package main

import (
	"context"
	"encoding/json"
	"net/url"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

type limitV1 struct {
	MaxCents *int `json:"max_cents"` // nil is no limit.
}

type limitV2 struct {
	MaxCents int `json:"max_cents"`
}

type patch struct {
	Coupon **string `json:"coupon,omitempty"` // nil keeps the coupon, and a pointer to nil removes it.
}

// declareEcho adds an operation that submits request, and a handler of release 2 that returns its own request as JSON.
func declareEcho[Received, Sent any](service *serviceDeclaration, release int, name string, request Sent) {
	registerOthers := service.registerHandlers
	service.registerHandlers = func(k *callkernel.Kernel) {
		if registerOthers(k); release == 2 {
			callkernel.NewMethod[Received, string]("booking", name).HandleTx(k, func(_ context.Context, _ *callkernel.Tx, received Received) (string, error) {
				document, err := json.Marshal(received)
				return string(document), err
			})
		}
	}
	method := callkernel.NewMethod[Sent, string]("booking", name)
	service.operations[name] = func(ctx context.Context, _ url.Values) (any, error) {
		sent, _ := json.Marshal(request)
		id, err := method.Submit(ctx, node, name, request)
		for ; err == nil && release == 2; time.Sleep(50 * time.Millisecond) {
			var status callkernel.Status
			if status, err = node.GetStatus(ctx, id); status.State.IsFinal() {
				received, err := method.WaitAt(ctx, node, id)
				return []string{string(sent), received}, err
			} else if callkernel.GetCode(status.Err) == callkernel.CodeInvalidPayload {
				return nil, status.Err
			}
		}
		return nil, err
	}
}

func declareService(release int) serviceDeclaration {
	service := serviceDeclaration{registerHandlers: func(*callkernel.Kernel) {}, operations: map[string]operation{}}
	limit, change := limitV1{}, patch{Coupon: new(*string)}
	if os.Getenv("CONTROL") == "1" {
		limit.MaxCents, *change.Coupon = new(500), new("spring")
	}
	declareEcho[limitV2](&service, release, "set_limit", limit)
	declareEcho[patch](&service, release, "patch_booking", change)
	return service
}
