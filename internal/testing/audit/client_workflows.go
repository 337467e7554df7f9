package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const (
	// maxSignalPeriod exceeds the 5 seconds after which a run waits for a signal on disk.
	maxSignalPeriod        = 8 * time.Second
	maxSignalCount         = 5
	workflowIntervalFactor = 5
)

// signalTarget is the payload of the timer that sends a call's last signal.
type signalTarget struct {
	Token  string
	CallID callkernel.CallID
}

// registerAnswer is the response of registerQuery.
type registerAnswer struct {
	Instance, Node, Value string
	Process               int
}

var (
	collectMethod = callkernel.NewMethod[string, string](serviceName, "collect", optionalKey)
	tickMethod    = callkernel.NewMethod[callkernel.Tick, string](serviceName, "tick", optionalKey)
	noteSignal    = callkernel.NewSignal[string]("note")
	endTimer      = callkernel.NewTimer[signalTarget]("end")
	uniqueTimer   = callkernel.NewTimer[string]("unique")
	registerQuery = callkernel.NewQuery[string, registerAnswer](serviceName, "register")
)

// registerWorkflowHandlers covers signals, schedules, unique timers, queries and re-drives.
func (a *application) registerWorkflowHandlers() {
	a.registerRedriveHandlers()
	collectMethod.Handle(a.kernel, a.collectSignals)
	endTimer.OnFire(a.kernel, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, target signalTarget) error {
		err := noteSignal.Send(ctx, tx, target.CallID, lastSignal)
		return errors.Join(err, a.insertHookRow(ctx, tx, event{Kind: signalRow, Token: target.Token, Value: lastSignal}))
	})
	uniqueTimer.OnFire(a.kernel, func(ctx context.Context, tx *callkernel.Tx, id callkernel.TimerID, _ string) error {
		return a.insertHookRow(ctx, tx, event{Kind: uniqueFireRow, Value: id.String()})
	})
	registerQuery.Handle(a.kernel, func(ctx context.Context, tx *callkernel.Tx, register string) (registerAnswer, error) {
		answer := registerAnswer{Instance: a.Name, Node: a.nodeName, Process: a.Process}
		return answer, tx.QueryRowContext(ctx, selectRegister, register).Scan(&answer.Value)
	})
	tickMethod.HandleTx(a.kernel, func(ctx context.Context, tx *callkernel.Tx, tick callkernel.Tick) (string, error) {
		return "", a.insertRow(ctx, tx, event{Kind: tickRow, Since: tick.Time})
	})
	if a.Topology.isReplicated() && (a.Mode == loadMode || a.Mode == drainMode) {
		declaration := callkernel.Schedule{Name: "tick", Cron: "* * * * * *", Missed: callkernel.FireAllMissed, Overlap: callkernel.AllowOverlap}
		callkernel.DeclareSchedule(a.kernel, declaration, tickMethod)
	}
}

// collectSignals receives signals up to the last. Every second step can also end by a timeout.
func (a *application) collectSignals(ctx context.Context, run *callkernel.Run, token string) (callkernel.CommitFunc[string], error) {
	var received []string
	for step, value := 0, ""; value != lastSignal; step++ {
		value = ""
		cases := []callkernel.Case{noteSignal.Receive(&value), callkernel.After(100 * time.Millisecond)}
		index, err := run.Select(ctx, fmt.Sprint(step), cases[:1+step%2]...)
		if err != nil {
			return nil, err
		}
		a.record(event{Kind: caseSelected, Token: token, Attempt: step, Value: value})
		if index == 0 {
			received = append(received, value)
		}
	}
	return func(ctx context.Context, tx *callkernel.Tx) (string, error) {
		return "", a.insertRow(ctx, tx, event{Kind: signalEffectRow, Token: token, Value: strings.Join(received, " ")})
	}, nil
}

func (a *application) runWorkflowClient(ctx context.Context, client string, isStopped *atomic.Bool) {
	random := newRandom(a.Seed, client)
	for index := 0; a.kernel.Err() == nil && !isStopped.Load(); index++ {
		a.startCollection(ctx, fmt.Sprintf("%s.%d", client, index), random)
		go a.failAndRedrive(ctx, fmt.Sprintf("%s.%d.redrive", client, index))
		since := readMachineClock()
		a.updateWorkflow(ctx, client, func(ctx context.Context, tx *callkernel.Tx) error {
			id, err := uniqueTimer.Set(ctx, tx, uniqueTimerDelay, "", callkernel.WithUniqueKey("key"))
			return errors.Join(err, a.insertRow(ctx, tx, event{Kind: uniqueSetRow, Since: since, Value: id.String()}))
		})
		time.Sleep(workflowIntervalFactor * a.CallInterval)
	}
}

// updateWorkflow reports whether update has certainly committed, and records an error that nothing explains.
func (a *application) updateWorkflow(ctx context.Context, token string, update callkernel.TxFunc) bool {
	err := a.kernel.Update(ctx, update)
	isFinished := errors.Is(err, callkernel.ErrCallFinished) || a.Retention > 0 && errors.Is(err, callkernel.ErrExpired)
	if err != nil && !isCommitFailure(err) && !errors.Is(err, errRollback) && !isFinished {
		a.record(event{Kind: workflowFailed, Token: token, Value: fmt.Sprintf("%.*s", maxMessageBytes, err)})
	}
	return err == nil
}

// startCollection commits a call with the timer of its last signal, so that the call ends even if this process does.
func (a *application) startCollection(ctx context.Context, token string, random *rand.Rand) {
	target, period := signalTarget{Token: token}, 1+time.Duration(random.Int64N(int64(maxSignalPeriod)))>>random.IntN(6)
	isCommitted := a.updateWorkflow(ctx, token, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if target.CallID, err = collectMethod.Call(ctx, tx, token); err == nil {
			_, err = endTimer.Set(ctx, tx, period, target)
		}
		return err
	})
	for index := range random.IntN(maxSignalCount + 1) {
		if delay, variant := time.Duration(random.Int64N(int64(period))), random.IntN(3); isCommitted {
			time.AfterFunc(delay, func() { a.sendSignal(ctx, target, fmt.Sprint(index), variant) })
		}
	}
}

// sendSignal commits the signal value with its row. Variant 1 rolls both back, and variant 2 repeats a signal that has a key.
func (a *application) sendSignal(ctx context.Context, target signalTarget, value string, variant int) {
	send := func(ctx context.Context, tx *callkernel.Tx) error {
		if variant == 2 {
			return noteSignal.SendWithKey(ctx, tx, target.CallID, value, value)
		}
		return noteSignal.Send(ctx, tx, target.CallID, value)
	}
	isCommitted := a.updateWorkflow(ctx, target.Token, func(ctx context.Context, tx *callkernel.Tx) error {
		if err := send(ctx, tx); err != nil {
			return err
		}
		if variant == 1 {
			return errRollback
		}
		return a.insertRow(ctx, tx, event{Kind: signalRow, Token: target.Token, Value: value})
	})
	if isCommitted && variant == 2 && a.KeyRetention == 0 {
		a.updateWorkflow(ctx, target.Token, send)
	}
}

// runQueryClient records each answer as a read by the kernel that gave it.
func (a *application) runQueryClient(ctx context.Context, client string, isStopped *atomic.Bool) {
	random := newRandom(a.Seed, client)
	for index := 0; a.kernel.Err() == nil && !isStopped.Load(); index++ {
		access := registerAccess{Register: drawRegister(random), Mode: queryAccess}
		operation := event{Kind: registerAccessed, Token: fmt.Sprintf("%s.%d", client, index), Access: &access, Since: readMachineClock()}
		queryCtx, cancel := context.WithTimeout(ctx, maxAccessTimeout/4)
		answer, err := registerQuery.Run(queryCtx, a.kernel, drawRoutingKey(random), access.Register)
		cancel()
		if err == nil {
			operation.Instance, operation.Node, operation.Process, operation.Value = answer.Instance, answer.Node, answer.Process, answer.Value
			operation.Time = readMachineClock()
			writeEvent(os.Stdout, operation)
		} else if !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, callkernel.ErrStopped) {
			a.record(event{Kind: queryFailed, Token: operation.Token}.withError(err))
		}
		time.Sleep(time.Duration(random.ExpFloat64() * float64(a.CallInterval)))
	}
}
