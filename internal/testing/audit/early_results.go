package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// Only a call without a hook can return from Wait before its final commit. This file has the client, the fault and the check for those.

const (
	// earlyCallSchema holds the latest call of unhookedMethod.
	earlyCallSchema = "CREATE TABLE IF NOT EXISTS audit_early_call (slot INTEGER PRIMARY KEY, call_id TEXT)"
	// killAfterWaitSignal makes a process kill itself as soon as its next Wait has returned. Go ignores it by default.
	killAfterWaitSignal = syscall.SIGUSR1
	// earlyCallTimeout lets the client stop during an outage of the callee.
	earlyCallTimeout = 2 * time.Second
)

var (
	unhookedMethod = callkernel.NewMethod[string, string](serviceName, "unhooked", optionalKey)
	// killsAfterWait is set by killAfterWaitSignal.
	killsAfterWait atomic.Bool
)

func watchKillAfterWaitSignal() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, killAfterWaitSignal)
	<-signals
	killsAfterWait.Store(true)
}

// killAfterWait also kills a process that runs no instance.
func killAfterWait(ctx context.Context, n *node, downtime time.Duration) error {
	err := n.command.Process.Signal(killAfterWaitSignal)
	sleep(ctx, 300*time.Millisecond)
	return errors.Join(err, buildRestart(syscall.SIGKILL)(ctx, n, downtime))
}

func (a *application) registerUnhookedHandler() {
	unhookedMethod.HandleTx(a.kernel, func(_ context.Context, _ *callkernel.Tx, request string) (string, error) { return request, nil })
}

func (a *application) runEarlyResultClient(ctx context.Context, isStopped *atomic.Bool) {
	for ; a.kernel.Err() == nil && !isStopped.Load(); time.Sleep(rand.N(4*a.CallInterval + 1)) {
		callCtx, cancel := context.WithTimeout(ctx, earlyCallTimeout)
		if id, err := a.callUnhookedMethod(callCtx); err == nil {
			a.record(event{Kind: earlyWaitReturned, CallID: id})
			if killsAfterWait.Load() {
				_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // The supervisor kills the process otherwise.
			}
			a.readEarlyCall(callCtx, id, rand.IntN(earlyReadKindCount))
		}
		cancel()
	}
}

func (a *application) callUnhookedMethod(ctx context.Context) (id callkernel.CallID, err error) {
	err = a.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if id, err = unhookedMethod.Call(ctx, tx, "", callkernel.WithRoutingKey(drawRoutingKey(newRandom(rand.Uint64(), "")))); err == nil {
			_, err = tx.ExecContext(ctx, "REPLACE INTO audit_early_call VALUES (0, ?)", id)
		}
		return err
	})
	if err == nil {
		_, err = unhookedMethod.Wait(ctx, a.kernel, id)
	}
	return id, err
}

// readInheritedEarlyCall reads the latest call of the previous process in every way, at once, since its callee soon repeats the result.
func (a *application) readInheritedEarlyCall(ctx context.Context) {
	var id callkernel.CallID
	if err := a.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, "SELECT call_id FROM audit_early_call").Scan(&id)
	}); err != nil {
		return // There is no such call, or the kernel has stopped.
	}
	for kind := range earlyReadKindCount {
		go a.readEarlyCall(ctx, id, kind)
	}
}

const earlyReadKindCount = 3

// readEarlyCall records no error, since the other clients check the errors of lookups.
func (a *application) readEarlyCall(ctx context.Context, id callkernel.CallID, kind int) {
	var status callkernel.Status
	readInTransaction := func(ctx context.Context, tx *callkernel.Tx) (err error) {
		status, err = tx.GetStatus(ctx, id)
		return err
	}
	since := readMachineClock()
	var err error
	switch kind {
	case 0:
		status, err = a.kernel.GetStatus(ctx, id)
	case 1:
		err = a.kernel.View(ctx, readInTransaction)
	default:
		err = a.kernel.Update(ctx, readInTransaction)
	}
	if err == nil {
		a.record(event{Kind: earlyStatusRead, CallID: id, State: status.State, Since: since})
	}
}

// checkEarlyResults treats a returned Wait as a final revision.
func (k *checker) checkEarlyResults() {
	waits := groupEvents(k.instanceEvents[earlyWaitReturned], func(wait event) callkernel.CallID { return wait.CallID })
	for _, read := range k.instanceEvents[earlyStatusRead] {
		for _, wait := range waits[read.CallID] {
			tested := waitIsFinalRevision
			if wait.getProcessID() != read.getProcessID() {
				tested = takeoverKeepsReturnedWait
			}
			if wait.Time.Before(read.Since) {
				k.observe(tested, read.Instance+": "+read.CallID.String(), read.State == callkernel.StateDone)
			}
		}
	}
}
