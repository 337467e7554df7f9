package main

import (
	"context"
	"net/url"
	"runtime"
	"time"

	"github.com/gulmarfreight/callkernel"
)

var (
	book     = callkernel.NewMethod[string, string]("booking", "book")
	approval = callkernel.NewSignal[string]("approval")
)

// measureHeap returns the live heap in MiB.
func measureHeap(context.Context, url.Values) (any, error) {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc >> 20, nil
}

func addCalls(ctx context.Context, _ url.Values) (any, error) {
	return nil, node.ListKernels()[0].Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for index := 0; index < 2000 && err == nil; index++ {
			_, err = book.Call(ctx, tx, "order")
		}
		return err
	})
}

func drainInstance(ctx context.Context, _ url.Values) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, 6*time.Second)
	defer cancel()
	return nil, node.ListKernels()[0].Drain(ctx)
}

func declareService(int) serviceDeclaration {
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			book.Handle(k, func(ctx context.Context, run *callkernel.Run, _ string) (callkernel.CommitFunc[string], error) {
				_, err := approval.Wait(ctx, run, "approval")
				return nil, err
			})
		},
		operations: map[string]operation{"add_calls": addCalls, "drain": drainInstance, "measure_heap": measureHeap},
	}
}
