// Caller completes the callee of docs/service.md for released_programs.sh. "submit" commits calls with idempotency and ordering
// keys and a timer, and waits until it is killed. "finish" submits the same again, and prints the outcomes.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

var (
	charge   = callkernel.NewMethod[int, int]("payments", "charge")
	reminder = callkernel.NewTimer[string]("reminder")
)

func main() {
	ctx, isSubmitting := context.Background(), os.Args[1] == "submit"
	directory, err := callkernel.LoadDirectory("directory.yaml")
	exitOnError(err)
	k, err := callkernel.Open(ctx, callkernel.Config{
		Instance: "booking-1", Path: "booking-1.db", Directory: directory,
		TLS: &callkernel.TLSConfig{CAFile: "certs/ca.crt", CertFile: "certs/instances/booking-1.crt", KeyFile: "certs/instances/booking-1.key"},
	})
	exitOnError(err)
	reminder.OnFire(k, func(_ context.Context, _ *callkernel.Tx, _ callkernel.TimerID, text string) error {
		fmt.Println("fired", text)
		return nil
	})
	exitOnError(k.Start(ctx))
	var ids [3]callkernel.CallID
	exitOnError(k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for index := range ids {
			ids[index], err = charge.Call(ctx, tx, 100+index, callkernel.WithIdempotencyKey(fmt.Sprint(index)), callkernel.WithOrderingKey(fmt.Sprint(index/2)))
			exitOnError(err)
		}
		if isSubmitting {
			_, err = reminder.Set(ctx, tx, 20*time.Second, "reminder")
		}
		return err
	}))
	fmt.Println("calls", ids)
	if isSubmitting {
		<-k.Done()
	}
	// The second call waits behind the first for its ordering key.
	var cancelID callkernel.CancelID
	exitOnError(k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		cancelID, err = tx.Cancel(ctx, ids[1])
		return err
	}))
	outcome, err := k.WaitCancel(ctx, cancelID)
	exitOnError(err)
	first, err := charge.Wait(ctx, k, ids[0])
	exitOnError(err)
	third, err := charge.Wait(ctx, k, ids[2])
	exitOnError(err)
	fmt.Println("stopped", outcome.Stopped, "receipts", min(first, third), max(first, third))
	exitOnError(k.Shutdown(ctx))
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
