//go:build ignore

package main

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

var (
	closeDay      = callkernel.NewMethod[callkernel.Tick, struct{}]("booking", "close-day")
	closeCustomer = callkernel.NewMethod[string, struct{}]("booking", "close-customer")
)

func findCustomerInShard(shard int) string {
	for number := 0; ; number++ {
		if customer := fmt.Sprint("customer-", number); callkernel.GetShard(customer) == shard {
			return customer
		}
	}
}

func handleCloseDay(ctx context.Context, run *callkernel.Run, _ callkernel.Tick) (callkernel.CommitFunc[struct{}], error) {
	customer := findCustomerInShard(0)
	if os.Getenv("CONTROL") == "1" {
		customer = findCustomerInShard(1) // This shard moves too.
	}
	if err := run.Sleep(ctx, "earlier-work", 4*time.Second); err != nil {
		return nil, err
	}
	_, err := closeCustomer.RunChild(ctx, run, customer, customer, callkernel.WithRoutingKey(customer))
	return nil, err
}

// listTicks returns the state of each tick that the instance has fired, oldest first, if the node runs it.
func listTicks(ctx context.Context, parameters url.Values) (any, error) {
	states := []string{}
	for _, k := range node.ListKernels() {
		if k.Instance().Name != parameters.Get("instance") {
			continue
		}
		for status, err := range k.FindCalls(ctx, callkernel.CallFilter{Method: closeDay.String()}) {
			if err != nil {
				return nil, err
			}
			if states = append(states, status.State.String()); status.Err != nil {
				states[len(states)-1] += ": " + status.Err.Error()
			}
		}
	}
	return states, nil
}

func declareService(int) serviceDeclaration {
	return serviceDeclaration{
		editConfig: func(config *callkernel.NodeConfig) { config.RejectionTimeout = 20 * time.Second },
		registerHandlers: func(k *callkernel.Kernel) {
			callkernel.DeclareSchedule(k, callkernel.Schedule{Name: "close-day", Cron: "*/5 * * * * *"}, closeDay, callkernel.WithRoutingKey("closings"))
			closeDay.Handle(k, handleCloseDay)
			closeCustomer.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, customer string) (struct{}, error) {
				return struct{}{}, insertEffect(ctx, tx, customer)
			})
		},
		operations: map[string]operation{"list_ticks": listTicks},
	}
}
