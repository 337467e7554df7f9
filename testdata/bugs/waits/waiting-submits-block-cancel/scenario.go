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

func registerHandlers(k *ck.Kernel) {
	Book.Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		return commitEffect(request, "booked"), run.Sleep(ctx, "departure", time.Hour)
	})
}

// listKeys returns count keys with prefix whose shards are between first and last.
func listKeys(query url.Values) (keys []string) {
	count, _ := strconv.Atoi(query.Get("count"))
	first, _ := strconv.Atoi(query.Get("first"))
	last, _ := strconv.Atoi(query.Get("last"))
	for index := 0; len(keys) < count; index++ {
		if key := fmt.Sprint(query.Get("prefix"), index); ck.GetShard(key) >= first && ck.GetShard(key) <= last {
			keys = append(keys, key)
		}
	}
	return keys
}

func init() {
	handleRoute("/keys", func(_ context.Context, query url.Values, _ ck.CallID) (any, error) { return listKeys(query), nil })
	handleRoute("/start-submits", func(_ context.Context, query url.Values, _ ck.CallID) (any, error) {
		for _, key := range listKeys(query) {
			go Book.Submit(context.Background(), node, key, Request{Booking: key}, ck.WithRoutingKey(key))
		}
		return true, nil
	})
}
