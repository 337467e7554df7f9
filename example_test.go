package callkernel_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// openExampleKernel opens the only instance of the service "shop", which calls itself.
func openExampleKernel(ctx context.Context) (k *callkernel.Kernel, shutdown func()) {
	dataDirectory, err := os.MkdirTemp("", "example")
	exitOnError(err)
	directory, err := callkernel.NewDirectory(callkernel.Instance{Name: "shop-1", Service: "shop", Address: "127.0.0.1:7001"})
	exitOnError(err)
	k, err = callkernel.Open(ctx, callkernel.Config{
		Instance: "shop-1", Path: filepath.Join(dataDirectory, "shop-1.db"), Directory: directory, ListenAddress: "127.0.0.1:0",
		Insecure: true, Development: true,
	})
	exitOnError(err)
	return k, func() {
		exitOnError(k.Shutdown(ctx))
		os.RemoveAll(dataDirectory)
	}
}

// commitCall makes a call in a transaction of its own.
func commitCall[Req, Resp any](
	k *callkernel.Kernel, method *callkernel.Method[Req, Resp], request Req, options ...callkernel.CallOption,
) callkernel.CallID {
	var id callkernel.CallID
	exitOnError(k.Update(context.Background(), func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = method.Call(ctx, tx, request, options...)
		return err
	}))
	return id
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func ExampleMethod_HandleTx() {
	ctx := context.Background()
	k, shutdown := openExampleKernel(ctx)
	defer shutdown()
	exitOnError(k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE stock AS SELECT 5 AS count")
		return err
	}))

	errSoldOut := callkernel.NewError("sold_out", "the stock is too low")
	sell := callkernel.NewMethod[int, int]("shop", "sell")
	sell.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, count int) (remaining int, err error) {
		err = tx.QueryRowContext(ctx, "UPDATE stock SET count = count - ? RETURNING count", count).Scan(&remaining)
		if remaining < 0 {
			return 0, callkernel.Permanent(errSoldOut) // This discards the UPDATE.
		}
		return remaining, err
	})
	exitOnError(k.Start(ctx))

	for _, count := range []int{3, 3, 1} {
		fmt.Println(sell.Wait(ctx, k, commitCall(k, sell, count)))
	}
	// Output:
	// 2 <nil>
	// 0 sold_out: the stock is too low
	// 1 <nil>
}

func ExampleTx_Cancel() {
	ctx := context.Background()
	k, shutdown := openExampleKernel(ctx)
	defer shutdown()
	deliver := callkernel.NewMethod[string, struct{}]("shop", "deliver")
	deliver.Handle(k, func(ctx context.Context, run *callkernel.Run, city string) (callkernel.CommitFunc[struct{}], error) {
		if err := run.ReportProgress(ctx, "driving to "+city); err != nil {
			return nil, err
		}
		return nil, run.Sleep(ctx, "drive", 30*time.Minute)
	})
	exitOnError(k.Start(ctx))

	id := commitCall(k, deliver, "Bergen")
	for status, err := range k.WatchStatus(ctx, id) {
		exitOnError(err)
		if status.Progress != "" {
			fmt.Println(status.Progress)
			break
		}
	}
	var cancelID callkernel.CancelID
	exitOnError(k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		cancelID, err = tx.Cancel(ctx, id)
		return err
	}))
	outcome, err := k.WaitCancel(ctx, cancelID)
	exitOnError(err)
	fmt.Printf("%+v\n", outcome)
	// Output:
	// driving to Bergen
	// {Stopped:true State:cancelled}
}

func ExampleMethod_OnCompensate() {
	ctx := context.Background()
	k, shutdown := openExampleKernel(ctx)
	defer shutdown()
	order := callkernel.NewMethod[string, string]("shop", "order")
	reserve := callkernel.NewMethod[string, string]("shop", "reserve")
	release := callkernel.NewMethod[string, string]("shop", "release")

	order.Handle(k, func(ctx context.Context, run *callkernel.Run, item string) (callkernel.CommitFunc[string], error) {
		if _, err := reserve.RunChild(ctx, run, "reserve", item); err != nil {
			return nil, err
		}
		return nil, callkernel.Permanent(callkernel.NewError("declined", "the card was declined"))
	})
	var releaseID callkernel.CallID
	reserve.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, child callkernel.Result[string, string]) (err error) {
		releaseID, err = release.Call(ctx, tx, child.Response, callkernel.WithSameInstanceAs(child.CallID))
		return err
	})
	reserve.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, item string) (string, error) { return item + " 17", nil })
	release.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, item string) (string, error) { return "released " + item, nil })
	exitOnError(k.Start(ctx))

	_, err := order.Wait(ctx, k, commitCall(k, order, "pallet"))
	fmt.Println(err)
	exitOnError(k.DrainAndAbandonFailedCalls(ctx))
	fmt.Println(release.Wait(ctx, k, releaseID))
	// Output:
	// declined: the card was declined
	// released pallet 17 <nil>
}

func ExampleDo() {
	ctx := context.Background()
	k, shutdown := openExampleKernel(ctx)
	defer shutdown()
	quote := callkernel.NewMethod[string, string]("shop", "quote")
	quote.Handle(k, func(ctx context.Context, run *callkernel.Run, item string) (callkernel.CommitFunc[string], error) {
		price, err := callkernel.Do(ctx, run, "price", func(context.Context) (string, error) {
			return fmt.Sprintf("price of %s from attempt %d", item, run.Info().Attempt), nil
		})
		if err == nil && run.Info().Attempt == 1 {
			err = errors.New("connection reset")
		}
		return func(context.Context, *callkernel.Tx) (string, error) { return price, nil }, err
	})
	exitOnError(k.Start(ctx))

	fmt.Println(quote.Wait(ctx, k, commitCall(k, quote, "diesel")))
	// Output: price of diesel from attempt 1 <nil>
}

func ExampleWithIdempotencyKey() {
	k, shutdown := openExampleKernel(context.Background())
	defer shutdown()
	order := callkernel.NewMethod[string, string]("shop", "order")

	firstID := commitCall(k, order, "pallet", callkernel.WithIdempotencyKey("form-81"))
	secondID := commitCall(k, order, "pallet", callkernel.WithIdempotencyKey("form-81"))
	fmt.Println(firstID == secondID)
	// Output: true
}

func ExampleTimer() {
	ctx := context.Background()
	k, shutdown := openExampleKernel(ctx)
	defer shutdown()
	expiry := callkernel.NewTimer[string]("offer-expiry")
	expiry.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, name string) error {
		_, err := tx.ExecContext(ctx, "UPDATE offers SET state = 'expired' WHERE name = ?", name)
		return err
	})
	exitOnError(k.Start(ctx))

	exitOnError(k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		if _, err := tx.ExecContext(ctx, "CREATE TABLE offers AS SELECT 'spring' AS name, 'open' AS state"); err != nil {
			return err
		}
		_, err := expiry.Set(ctx, tx, 10*time.Millisecond, "spring")
		return err
	}))
	exitOnError(k.Drain(ctx))
	var state string
	exitOnError(k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, "SELECT state FROM offers").Scan(&state)
	}))
	fmt.Println(state)
	// Output: expired
}
