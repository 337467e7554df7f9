package paths

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel"
)

type commitFunc = callkernel.CommitFunc[int]

const fanOut = 4

var optionalKey = callkernel.WithOptionalRoutingKey()

var (
	short       = callkernel.NewMethod[int, int]("callee", "short", optionalKey)
	long        = callkernel.NewMethod[int, int]("callee", "long", optionalKey)
	block       = callkernel.NewMethod[int, int]("callee", "block", optionalKey)
	runSteps    = callkernel.NewMethod[int, int]("callee", "steps", optionalKey)
	runChildren = callkernel.NewMethod[int, int]("callee", "children", optionalKey)
	runInOrder  = callkernel.NewMethod[int, int]("callee", "sequence", optionalKey)
	report      = callkernel.NewMethod[int, int]("callee", "report", optionalKey)
	sleep       = callkernel.NewMethod[time.Duration, int]("callee", "sleep", optionalKey)
	updateRow   = callkernel.NewMethod[int, int]("callee", "update", optionalKey)
	echoBytes   = callkernel.NewMethod[[]byte, []byte]("callee", "bytes", optionalKey, callkernel.WithCodec(callkernel.BytesCodec{}))
	echoJSON    = callkernel.NewMethod[string, string]("callee", "json", optionalKey)
	leaf        = callkernel.NewMethod[int, int]("caller", "leaf")
	sleepUntil  = callkernel.NewMethod[time.Time, int]("callee", "sleep_until", optionalKey)
	awaitChild  = callkernel.NewMethod[time.Time, int]("caller", "await_child")
	readRow     = callkernel.NewQuery[int, int]("callee", "read")
	reminder    = callkernel.NewTimer[int]("reminder")
)

// instance is a kernel with the benchmarks' application.
type instance struct {
	*callkernel.Kernel

	firedTimers, finishedSleeps atomic.Int64
}

func insertRow(ctx context.Context, tx *callkernel.Tx, value int) (int, error) {
	_, err := tx.ExecContext(ctx, "INSERT INTO effects (value) VALUES (?)", value)
	return value, err
}

func commitRow(value int) commitFunc {
	return func(ctx context.Context, tx *callkernel.Tx) (int, error) { return insertRow(ctx, tx, value) }
}

func echo[T any](ctx context.Context, tx *callkernel.Tx, request T) (T, error) {
	_, err := insertRow(ctx, tx, 0)
	return request, err
}

func (i *instance) exec(ctx context.Context, query string, args ...any) error {
	return i.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, query, args...)
		return err
	})
}

func (i *instance) setUp(ctx context.Context) error {
	reminder.OnFire(i.Kernel, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, value int) error {
		i.firedTimers.Add(1)
		_, err := insertRow(ctx, tx, value)
		return err
	})
	if i.Instance().Service == "caller" {
		leaf.HandleTx(i.Kernel, insertRow)
		awaitChild.Handle(i.Kernel, func(ctx context.Context, run *callkernel.Run, wakeTime time.Time) (commitFunc, error) {
			value, err := sleepUntil.RunChild(ctx, run, "child", wakeTime)
			return commitRow(value), err
		})
	} else {
		i.registerHandlers()
	}
	return i.exec(ctx, "CREATE TABLE IF NOT EXISTS effects (value INTEGER, padding BLOB)")
}

func (i *instance) registerHandlers() {
	k := i.Kernel
	short.HandleTx(k, insertRow)
	echoBytes.HandleTx(k, echo)
	echoJSON.HandleTx(k, echo)
	updateRow.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, rowID int) (int, error) {
		_, err := tx.ExecContext(ctx, "UPDATE effects SET value = value + 1 WHERE rowid = ?", rowID)
		return rowID, err
	})
	long.Handle(k, func(_ context.Context, _ *callkernel.Run, value int) (commitFunc, error) {
		return commitRow(value), nil
	})
	block.Handle(k, func(ctx context.Context, _ *callkernel.Run, _ int) (commitFunc, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	sleep.Handle(k, func(ctx context.Context, run *callkernel.Run, duration time.Duration) (commitFunc, error) {
		err := run.Sleep(ctx, "sleep", duration)
		if err == nil {
			i.finishedSleeps.Add(1)
		}
		return commitRow(0), err
	})
	sleepUntil.Handle(k, func(ctx context.Context, run *callkernel.Run, wakeTime time.Time) (commitFunc, error) {
		return commitRow(0), run.Sleep(ctx, "sleep", time.Until(wakeTime))
	})
	runSteps.Handle(k, repeatStep(func(ctx context.Context, run *callkernel.Run, name string) error {
		_, err := callkernel.Do(ctx, run, name, func(context.Context) (string, error) { return name, nil })
		return err
	}))
	report.Handle(k, repeatStep(func(ctx context.Context, run *callkernel.Run, name string) error {
		return run.ReportProgress(ctx, name)
	}))
	runChildren.Handle(k, callChildren)
	runInOrder.Handle(k, repeatStep(func(ctx context.Context, run *callkernel.Run, name string) error {
		_, err := leaf.RunChild(ctx, run, name, 0)
		return err
	}))
	readRow.Handle(k, func(ctx context.Context, tx *callkernel.Tx, rowID int) (value int, err error) {
		err = tx.QueryRowContext(ctx, "SELECT value FROM effects WHERE rowid = ?", rowID).Scan(&value)
		return value, err
	})
}

func repeatStep(step func(context.Context, *callkernel.Run, string) error) func(context.Context, *callkernel.Run, int) (commitFunc, error) {
	return func(ctx context.Context, run *callkernel.Run, value int) (_ commitFunc, err error) {
		for index := range fanOut {
			err = errors.Join(err, step(ctx, run, fmt.Sprint(index)))
		}
		return commitRow(value), err
	}
}

func callChildren(ctx context.Context, run *callkernel.Run, value int) (_ commitFunc, err error) {
	var children [fanOut]*callkernel.Child[int]
	for index := range children {
		if children[index], err = leaf.CallChild(ctx, run, fmt.Sprint(index), value); err != nil {
			return nil, err
		}
	}
	for _, child := range children {
		if value, err = child.Wait(ctx); err != nil {
			return nil, err
		}
	}
	return commitRow(value), nil
}

// startCall commits a business row and a call.
func startCall[Req, Resp any](
	ctx context.Context, caller *instance, method *callkernel.Method[Req, Resp], request Req, options ...callkernel.CallOption,
) (id callkernel.CallID, err error) {
	err = caller.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if _, err = insertRow(ctx, tx, 0); err == nil {
			id, err = method.Call(ctx, tx, request, options...)
		}
		return err
	})
	return id, err
}

// callAndCheck completes a call of a method that responds with its request.
func callAndCheck[T any](ctx context.Context, caller *instance, method *callkernel.Method[T, T], request T, options ...callkernel.CallOption) error {
	id, err := startCall(ctx, caller, method, request, options...)
	if err != nil {
		return err
	}
	response, err := method.Wait(ctx, caller.Kernel, id)
	if err == nil && !reflect.DeepEqual(request, response) {
		err = fmt.Errorf("call %s of %s has a wrong response", id, method)
	}
	return err
}
