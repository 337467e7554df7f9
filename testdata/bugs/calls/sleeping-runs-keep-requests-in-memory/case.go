package main

import (
	"context"
	"net/url"
	"runtime"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
)

type order struct {
	Document       string
	WaitsForSignal bool
}

// measureHeap returns the live heap in MiB.
func measureHeap(context.Context, url.Values) (any, error) {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc >> 20, nil
}

func declareService(int) serviceDeclaration {
	book := callkernel.NewMethod[order, string]("booking", "book")
	approval := callkernel.NewSignal[string]("approval")
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			book.Handle(k, func(ctx context.Context, run *callkernel.Run, request order) (_ callkernel.CommitFunc[string], err error) {
				if request.WaitsForSignal {
					_, err = approval.Wait(ctx, run, "approval")
				} else {
					err = run.Sleep(ctx, "delay", time.Hour)
				}
				return func(context.Context, *callkernel.Tx) (string, error) { return "booked", nil }, err
			})
		},
		operations: map[string]operation{"measure_heap": measureHeap, "submit": func(ctx context.Context, parameters url.Values) (any, error) {
			request := order{Document: strings.Repeat("x", 1<<20), WaitsForSignal: parameters.Get("waits_for_signal") == "True"}
			return book.Submit(ctx, node, parameters.Get("key"), request)
		}},
	}
}
