package main

import (
	"context"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const (
	// readDuration stands for the time that the handler waits for the disk or another system.
	readDuration = 750 * time.Millisecond
	queryTimeout = time.Second
)

var getQuote = callkernel.NewQuery[int, int]("booking", "get_quote")

// runQueries starts query_count queries, one per interval_ms, and returns the number that succeed.
func runQueries(ctx context.Context, parameters url.Values) (any, error) {
	queryCount, _ := strconv.Atoi(parameters.Get("query_count"))
	intervalMs, _ := strconv.Atoi(parameters.Get("interval_ms"))
	var group sync.WaitGroup
	var successCount atomic.Int64
	for index := range queryCount {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), queryTimeout)
			defer cancel()
			if _, err := getQuote.RunAt(ctx, node, "key", index); err == nil {
				successCount.Add(1)
			}
		})
		time.Sleep(time.Duration(intervalMs) * time.Millisecond)
	}
	group.Wait()
	return successCount.Load(), nil
}

func declareService(int) serviceDeclaration {
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			getQuote.Handle(k, func(ctx context.Context, _ *callkernel.Tx, index int) (int, error) {
				select {
				case <-time.After(readDuration):
					return index, nil
				case <-ctx.Done():
					return 0, ctx.Err()
				}
			})
		},
		operations: map[string]operation{"run_queries": runQueries},
	}
}
