// Command program runs the node payments-1, submits one order, and prints its call id or the code of a conflict.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
)

type (
	group[Field any] struct{ A, B, C, D, E, F, G Field }
	wideDetails      = group[group[group[int]]]

	orderV1[Details any] struct {
		Details Details
		Note    string
	}
	orderV2[Details any] struct {
		Details Details
		_       struct{} `callkernel:"removed=Note"`
	}
)

var release = flag.Int("release", 1, "release of the request type, 1 or 2")

func fillGroup[Field any](value Field) group[Field] {
	return group[Field]{value, value, value, value, value, value, value}
}

func submitOrder[Order any](order Order) {
	ctx := context.Background()
	method := callkernel.NewMethod[Order, string]("payments", "order")
	directory, err := callkernel.LoadDirectory("directory.yaml")
	exitOnError(err)
	node, err := callkernel.OpenNode(ctx, callkernel.NodeConfig{
		Name: "payments-1", DataDirectory: "data", Directory: directory, Insecure: true, Development: true, Retention: time.Second,
		Setup: func(_ context.Context, k *callkernel.Kernel) error {
			method.HandleTx(k, func(context.Context, *callkernel.Tx, Order) (string, error) { return "ordered", nil })
			return nil
		},
	})
	exitOnError(err)
	defer node.ShutdownForRestart(ctx)
	id, err := method.Submit(ctx, node, "order-17", order)
	if errors.Is(err, callkernel.ErrIdempotencyConflict) {
		fmt.Println(callkernel.GetCode(err))
		return
	}
	exitOnError(err)
	fmt.Println(id)
	for index := 0; *release == 1 && index < 35; index++ { // Commits let garbage collection reduce the call to a summary.
		_, err = method.SubmitAndWait(ctx, node, fmt.Sprint("other-", index), order)
		exitOnError(err)
		time.Sleep(200 * time.Millisecond)
	}
}

func submitDetails[Details any](details Details) {
	if *release == 1 {
		submitOrder(orderV1[Details]{Details: details, Note: "fragile"})
	} else {
		submitOrder(orderV2[Details]{Details: details})
	}
}

func main() {
	isWide := flag.Bool("wide", false, "use a request type with 343 numbers instead of 7")
	flag.Parse()
	if *isWide {
		submitDetails[wideDetails](fillGroup(fillGroup(fillGroup(1))))
	} else {
		submitDetails(fillGroup(1))
	}
}
