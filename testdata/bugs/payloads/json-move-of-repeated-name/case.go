package main

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

type orderV1[Item any] struct {
	Cents   int    `json:"cents"`
	Items   []Item `json:"items"`
	Deposit struct {
		Account string `json:"account"`
	} `json:"deposit,omitzero"`
}

// orderV2 has moved Cents into Deposit.
type orderV2[Item any] struct {
	Items   []Item `json:"items"`
	Deposit struct {
		Account string `json:"account"`
		Cents   int    `json:"cents"`
	} `json:"deposit,omitzero"`
}

type itemWithCents struct {
	Cents int `json:"cents"`
}

type itemWithPrice struct {
	Price int `json:"price"`
}

// declareMethod adds the operation name, which calls a handler of type Received with sent, and returns what arrived, or "refused".
func declareMethod[Sent, Received any](service *serviceDeclaration, name string, sent Sent, getContent func(Received) any) {
	registerOthers := service.registerHandlers
	service.registerHandlers = func(k *callkernel.Kernel) {
		registerOthers(k)
		callkernel.NewMethod[Received, string]("booking", name).HandleTx(k,
			func(_ context.Context, _ *callkernel.Tx, request Received) (string, error) {
				return fmt.Sprintf("%#v", getContent(request)), nil
			})
	}
	service.operations[name] = func(ctx context.Context, _ url.Values) (any, error) {
		method := callkernel.NewMethod[Sent, string]("booking", name)
		id, err := method.Submit(ctx, node, name, sent)
		for ; err == nil; time.Sleep(50 * time.Millisecond) {
			var status callkernel.Status
			if status, err = node.GetStatus(ctx, id); status.State.IsFinal() {
				return method.WaitAt(ctx, node, id)
			} else if callkernel.GetCode(status.Err) == callkernel.CodeInvalidPayload {
				err = status.Err
			}
		}
		if callkernel.GetCode(err) == callkernel.CodeInvalidPayload {
			return "refused", nil
		}
		return nil, err
	}
}

func declareMove[Item any](item Item) serviceDeclaration {
	service := serviceDeclaration{registerHandlers: func(*callkernel.Kernel) {}, operations: map[string]operation{}}
	declareMethod(&service, "move", orderV1[Item]{Cents: 500, Items: []Item{item}}, func(o orderV2[Item]) any { return o.Deposit.Cents })
	return service
}

func declareService(int) serviceDeclaration {
	if os.Getenv("CONTROL") == "1" {
		return declareMove(itemWithPrice{70})
	}
	return declareMove(itemWithCents{70})
}
