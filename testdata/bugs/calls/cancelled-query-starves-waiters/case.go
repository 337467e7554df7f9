package main

import (
	"context"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

const (
	clientCount     = 96
	responseBytes   = 1 << 20
	handlerDuration = 500 * time.Millisecond
	queryTimeout    = 8 * time.Second
	loadDuration    = 15 * time.Second
)

var GetManifest = ck.NewQuery[string, string]("booking", "manifest")

func registerHandlers(k *ck.Kernel) {
	if *service != "booking" {
		return
	}
	GetManifest.Handle(k, func(ctx context.Context, _ *ck.Tx, _ string) (string, error) {
		select {
		case <-time.After(handlerDuration):
			return strings.Repeat("x", responseBytes), nil
		case <-ctx.Done():
			return "", ctx.Err()
		}
	})
}

func runQuery(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err := GetManifest.RunAt(ctx, node, "b1", "b1")
	return err
}

func init() {
	// Each client sends its next query after the previous answer. With cancel=1, one further query ends while its handler runs.
	handleRoute("/load", func(_ context.Context, query url.Values, _ ck.CallID) (any, error) {
		var successCount, failureCount, maxLatencyMillis atomic.Int64
		var clients sync.WaitGroup
		endTime := time.Now().Add(loadDuration)
		if query.Get("cancel") == "1" {
			go runQuery(handlerDuration / 2)
		}
		for index := range clientCount {
			time.Sleep(time.Duration(index%2) * 5 * time.Millisecond)
			clients.Add(1)
			go func() {
				defer clients.Done()
				for time.Now().Before(endTime) {
					startTime := time.Now()
					if runQuery(queryTimeout) == nil {
						successCount.Add(1)
					} else {
						failureCount.Add(1)
					}
					maxLatencyMillis.Store(max(maxLatencyMillis.Load(), time.Since(startTime).Milliseconds()))
				}
			}()
		}
		clients.Wait()
		return map[string]int64{"successes": successCount.Load(), "failures": failureCount.Load(), "max_latency_ms": maxLatencyMillis.Load()}, nil
	})
}
