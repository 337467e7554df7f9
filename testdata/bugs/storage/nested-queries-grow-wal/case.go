package main

import (
	"context"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const clientCount, commitCount, rowBytes = 8, 300, 400_000

// sumEffects takes 20 ms. If its request is true, it then runs another query.
var sumEffects = callkernel.NewQuery[bool, int]("booking", "sum_effects")

// runLoad overwrites one row commitCount times, while each client sends one query at a time. It returns the seconds of each client's slowest query.
func runLoad(ctx context.Context, parameters url.Values) (any, error) {
	kernels := node.ListKernels()
	if len(kernels) == 0 {
		return nil, nil
	}
	var clients sync.WaitGroup
	var isDone atomic.Bool
	errs, durations := make([]error, clientCount+1), make([]float64, clientCount)
	for client := range clientCount {
		clients.Go(func() {
			time.Sleep(time.Duration(client) * 3 * time.Millisecond)
			for !isDone.Load() {
				start := time.Now()
				_, errs[client] = sumEffects.RunAt(context.WithoutCancel(ctx), node, "key", parameters.Get("is_nested") == "True")
				durations[client] = max(durations[client], time.Since(start).Seconds())
			}
		})
	}
	for index := 0; index < commitCount && errs[clientCount] == nil; index++ {
		time.Sleep(10 * time.Millisecond)
		errs[clientCount] = kernels[0].Update(context.WithoutCancel(ctx), func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.ExecContext(ctx, "INSERT OR REPLACE INTO effects (rowid, key) VALUES (1, printf('%.*c', ?, ?))", rowBytes, string(rune('a'+index%26)))
			return err
		})
	}
	isDone.Store(true)
	clients.Wait()
	return durations, errs[clientCount]
}

func declareService(int) serviceDeclaration {
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			sumEffects.Handle(k, func(ctx context.Context, tx *callkernel.Tx, isNested bool) (count int, err error) {
				if err := tx.QueryRowContext(ctx, "SELECT count(*) FROM effects").Scan(&count); err != nil {
					return 0, err
				}
				if time.Sleep(20 * time.Millisecond); !isNested {
					return count, nil
				}
				otherCount, err := sumEffects.Run(ctx, k, "other-key", false)
				return count + otherCount, err
			})
		},
		operations: map[string]operation{"run_load": runLoad},
	}
}
