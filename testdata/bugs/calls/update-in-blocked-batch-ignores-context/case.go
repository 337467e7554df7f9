package main

import (
	"context"
	"net/url"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// updateAndBlock queues an Update and a blocking Update behind a busy writer, and returns whether the first returns within 8 s.
func updateAndBlock(ctx context.Context, parameters url.Values) (any, error) {
	k := node.ListKernels()[0]
	writerBusy, writerReleased, updateReturned := make(chan struct{}, 16), make(chan struct{}), make(chan error, 1)
	go k.Update(ctx, func(context.Context, *callkernel.Tx) error {
		writerBusy <- struct{}{}
		<-writerReleased
		return nil
	})
	<-writerBusy
	requests := []func(){func() {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		updateReturned <- k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return insertEffect(ctx, tx, "order-17") })
	}, func() {
		k.Update(ctx, func(context.Context, *callkernel.Tx) error {
			time.Sleep(time.Hour)
			return nil
		})
	}}
	if parameters.Get("blocks_first") == "True" {
		slices.Reverse(requests)
	}
	for _, sendRequest := range requests {
		go sendRequest()
		time.Sleep(15 * time.Millisecond)
	}
	close(writerReleased)
	select {
	case err := <-updateReturned:
		return true, err
	case <-time.After(8 * time.Second):
		return false, nil
	}
}

func declareService(int) serviceDeclaration {
	return serviceDeclaration{
		registerHandlers: func(*callkernel.Kernel) {},
		operations:       map[string]operation{"update_and_block": updateAndBlock},
	}
}
