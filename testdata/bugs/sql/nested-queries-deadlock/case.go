package main

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// sumEffects counts the effects of its first key, and asks the owner of the second key for the rest.
var sumEffects = callkernel.NewQuery[[2]string, int]("booking", "sum_effects")

// runClients returns the number of queries for each outcome. Each client sends one query at a time.
func runClients(ctx context.Context, clientCount int, duration time.Duration, runQuery func(context.Context, [2]string) error) map[string]int {
	var mutex sync.Mutex
	var clients sync.WaitGroup
	outcomeCounts, end := map[string]int{}, time.Now().Add(duration)
	for client := range clientCount {
		clients.Go(func() {
			for index := 0; time.Now().Before(end); index++ {
				outcome := "success"
				// Without a deadline, the query has the default timeout of 5 s.
				if err := runQuery(context.WithoutCancel(ctx), [2]string{fmt.Sprint("a", client, index), fmt.Sprint("b", client, index)}); err != nil {
					if outcome = string(callkernel.GetCode(err)); outcome == "" {
						outcome = "timeout"
					}
				}
				mutex.Lock()
				outcomeCounts[outcome]++
				mutex.Unlock()
			}
		})
	}
	clients.Wait()
	return outcomeCounts
}

func declareService(int) serviceDeclaration {
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			sumEffects.Handle(k, func(ctx context.Context, tx *callkernel.Tx, keys [2]string) (count int, err error) {
				if err := tx.QueryRowContext(ctx, "SELECT count(*) FROM effects WHERE key = ?", keys[0]).Scan(&count); err != nil {
					return 0, err
				}
				otherCount, err := countEffects.Run(ctx, k, keys[1], keys[1])
				return count + otherCount, err
			})
		},
		operations: map[string]operation{
			"run_clients": func(ctx context.Context, parameters url.Values) (any, error) {
				clientCount, err := strconv.Atoi(parameters.Get("client_count"))
				return runClients(ctx, clientCount, 6*time.Second, func(ctx context.Context, keys [2]string) (err error) {
					if parameters.Get("is_nested") == "True" {
						_, err = sumEffects.RunAt(ctx, node, keys[0], keys)
					} else if _, err = countEffects.RunAt(ctx, node, keys[0], keys[0]); err == nil {
						_, err = countEffects.RunAt(ctx, node, keys[1], keys[1])
					}
					return err
				}), err
			},
			"measure_views": func(ctx context.Context, _ url.Values) (any, error) {
				start := time.Now()
				for _, k := range node.ListKernels() {
					if err := k.View(ctx, func(context.Context, *callkernel.Tx) error { return nil }); err != nil {
						return nil, err
					}
				}
				return time.Since(start).Seconds(), nil
			},
		},
	}
}
