package main

import (
	"context"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel"
)

var book = callkernel.NewMethod[string, string]("booking", "book")

// submitCalls returns the number of calls that are done.
func submitCalls(ctx context.Context, parameters url.Values) (any, error) {
	callCount, _ := strconv.Atoi(parameters.Get("call_count"))
	concurrency, _ := strconv.Atoi(parameters.Get("concurrency"))
	var doneCount atomic.Int64
	var group sync.WaitGroup
	group.Add(concurrency)
	for firstIndex := range concurrency {
		go func() {
			defer group.Done()
			for index := firstIndex; index < callCount; index += concurrency {
				if _, err := book.SubmitAndWait(ctx, node, strconv.Itoa(index), "order"); err == nil {
					doneCount.Add(1)
				}
			}
		}()
	}
	group.Wait()
	return doneCount.Load(), nil
}

func declareService(int) serviceDeclaration {
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			book.HandleTx(k, func(context.Context, *callkernel.Tx, string) (string, error) { return "booked", nil })
		},
		operations: map[string]operation{"submit_calls": submitCalls},
	}
}
