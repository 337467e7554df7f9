package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const clientCount, commitCount, rowBytes, reportDuration = 16, 400, 400_000, 350 * time.Millisecond

var (
	// buildReport holds its snapshot for reportDuration.
	buildReport = callkernel.NewQuery[bool, int]("booking", "build_report")
	// fetchReport runs buildReport for the routing key in its request.
	fetchReport = callkernel.NewQuery[string, int]("booking", "fetch_report")
)

// findKeys returns a routing key of the instance of k, and one of another instance.
func findKeys(ctx context.Context, k *callkernel.Kernel) (localKey, remoteKey string, err error) {
	err = k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return insertEffect(ctx, tx, "marker") })
	for index := 0; err == nil && (localKey == "" || remoteKey == ""); index++ {
		key, count := fmt.Sprint(index), 0
		if count, err = countEffects.RunAt(ctx, node, key, "marker"); count > 0 {
			localKey = key
		} else {
			remoteKey = key
		}
	}
	return localKey, remoteKey, err
}

// runLoad overwrites one row commitCount times, while each client sends one query at a time. It returns the seconds of each client's slowest query.
func runLoad(ctx context.Context, parameters url.Values) (any, error) {
	k, ctx := node.ListKernels()[0], context.WithoutCancel(ctx)
	localKey, remoteKey, err := findKeys(ctx, k)
	if err != nil {
		return nil, err
	}
	var clients sync.WaitGroup
	var isDone atomic.Bool
	errs, durations := make([]error, clientCount+1), make([]float64, clientCount)
	for client := range clientCount {
		clients.Go(func() {
			time.Sleep(time.Duration(client) * reportDuration / clientCount)
			for !isDone.Load() && errs[client] == nil {
				start := time.Now()
				if client%2 == 1 && parameters.Get("is_nested") == "True" {
					_, errs[client] = fetchReport.RunAt(ctx, node, remoteKey, localKey)
				} else {
					_, errs[client] = buildReport.RunAt(ctx, node, localKey, true)
				}
				durations[client] = max(durations[client], time.Since(start).Seconds())
				time.Sleep(time.Duration(client*7) * time.Millisecond) // Separates the clients again after a pause.
			}
		})
	}
	for index := 0; index < commitCount && errs[clientCount] == nil; index++ {
		time.Sleep(30 * time.Millisecond)
		errs[clientCount] = k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.ExecContext(ctx, "INSERT OR REPLACE INTO effects (rowid, key) VALUES (1, printf('%.*c', ?, ?))", rowBytes, string(rune('a'+index%26)))
			return err
		})
	}
	isDone.Store(true)
	clients.Wait()
	return durations, errors.Join(errs...)
}

func declareService(int) serviceDeclaration {
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			buildReport.Handle(k, func(ctx context.Context, tx *callkernel.Tx, _ bool) (count int, err error) {
				err = tx.QueryRowContext(ctx, "SELECT count(*) FROM effects").Scan(&count)
				time.Sleep(reportDuration)
				return count, err
			})
			fetchReport.Handle(k, func(ctx context.Context, _ *callkernel.Tx, key string) (int, error) {
				return buildReport.Run(ctx, k, key, true)
			})
		},
		operations: map[string]operation{"run_load": runLoad},
	}
}
