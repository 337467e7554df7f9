//go:build ignore

package main

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var (
	HoldTruck = newMethod("booking", "hold-truck")
	Approval  = ck.NewSignal[string]("approval")
)

func registerHandlers(k *ck.Kernel) {
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		if request.Detail == "" {
			return commitEffect(request, "booked"), nil
		}
		_, err := Approval.Wait(ctx, run, "customs")
		if err == nil {
			_, err = HoldTruck.RunChild(ctx, run, "truck", request, ck.WithRoutingKey(request.Detail))
		}
		return commitEffect(request, "booked"), err
	})
	HoldTruck.HandleTx(k, newEffectHandler("held "))
}

func init() {
	configureDirectory := configureNode
	configureNode = func(config *ck.NodeConfig) {
		configureDirectory(config)
		// A new owner asks a former owner about its keys every 5 s, instead of every 10 minutes.
		config.Retention, config.IdempotencyKeyRetention = 80*time.Second, 80*time.Second
	}
	handleRoute("/key", func(_ context.Context, query url.Values, _ ck.CallID) (any, error) {
		for index := 0; ; index++ {
			if key := fmt.Sprint("key-", index); strconv.Itoa(ck.GetShard(key)) == query.Get("shard") {
				return key, nil
			}
		}
	})
}
