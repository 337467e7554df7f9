package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// The application of redriveScenario. A clearance pays a fee, files papers, registers with an outside system, and takes a hold that is
// compensated. Filing has a child of its own, and then fails during the outage. That cancels a survey, which has a child too and
// runs in parallel. Each request is a key. A key with isRefused registers first and files last, so lasting effects follow undone ones.
var (
	clearShipment = callkernel.NewMethod[int, int]("customs", "clear", callkernel.WithOptionalRoutingKey())
	payFee        = callkernel.NewMethod[int, int]("customs", "fee", callkernel.WithOptionalRoutingKey())
	takeHold      = callkernel.NewMethod[int, int]("customs", "hold", callkernel.WithOptionalRoutingKey())
	releaseHold   = callkernel.NewMethod[heldShipment, int]("customs", "release", callkernel.WithOptionalRoutingKey())
	filePapers    = callkernel.NewMethod[int, int]("customs", "file", callkernel.WithOptionalRoutingKey())
	stampPapers   = callkernel.NewMethod[int, int]("customs", "stamp", callkernel.WithOptionalRoutingKey())
	archivePapers = callkernel.NewMethod[int, int]("customs", "archive", callkernel.WithOptionalRoutingKey())
	surveyCargo   = callkernel.NewMethod[int, int]("customs", "survey", callkernel.WithOptionalRoutingKey())
	weighCargo    = callkernel.NewMethod[int, int]("customs", "weigh", callkernel.WithOptionalRoutingKey())
)

type heldShipment struct {
	Key  int
	Hold callkernel.CallID
}

// clearanceLog holds what the handlers of one key have observed, whether or not that committed later.
type clearanceLog struct {
	calls map[callkernel.CallID]bool
	// isReleased has each hold that a clearance has seen done.
	isReleased map[callkernel.CallID]bool
	// isVoided has each key of the outside system.
	isVoided map[string]bool
	// wasRefused says that an operator has seen the refusal of a re-drive.
	wasRefused bool
}

// isRefused reports whether the kernel has to refuse a re-drive of the clearance key.
func isRefused(key int) bool { return key%3 == 2 }

type clearanceApp struct {
	customsApp
	scenario *redrives
}

func (a clearanceApp) setUpKernel(ctx context.Context, k *callkernel.Kernel) error {
	if k.Instance().Service != "customs" {
		return nil
	}
	clearShipment.Handle(k, a.runClearance)
	if a.scenario.hasAbortHook {
		clearShipment.OnAbort(k, func(ctx context.Context, run *callkernel.AbortedRun, key int) (callkernel.TxFunc, error) {
			err := a.SleepContext(ctx, a.scenario.abortDuration)
			if err == nil && a.process.IsAlive() {
				a.scenario.logs[key].isVoided[run.IdempotencyKey()] = true
			}
			return nil, err
		})
	}
	for _, method := range []*callkernel.Method[int, int]{payFee, takeHold, stampPapers, weighCargo} {
		method.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, key int) (int, error) {
			return a.countOpenHolds(key), insertEffect(ctx, tx, fmt.Sprint(method, " ", key))
		})
	}
	takeHold.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, hold callkernel.Result[int, int]) error {
		_, err := releaseHold.Call(ctx, tx, heldShipment{hold.Request, hold.CallID})
		return err
	})
	releaseHold.Handle(k, func(ctx context.Context, run *callkernel.Run, held heldShipment) (callkernel.CommitFunc[int], error) {
		return func(ctx context.Context, tx *callkernel.Tx) (int, error) {
			a.scenario.logs[held.Key].isReleased[held.Hold] = true
			return 0, insertEffect(ctx, tx, fmt.Sprint(releaseHold, " ", held.Key))
		}, run.Sleep(ctx, "release", a.scenario.releaseDuration)
	})
	filePapers.Handle(k, func(ctx context.Context, run *callkernel.Run, key int) (callkernel.CommitFunc[int], error) {
		_, err := stampPapers.RunChild(ctx, run, "stamp", key)
		if err == nil && a.scenario.isInOutage {
			err = callkernel.Permanent(errors.New("the registry is down"))
		}
		return commitEffect(filePapers, key), err
	})
	surveyCargo.Handle(k, func(ctx context.Context, run *callkernel.Run, key int) (callkernel.CommitFunc[int], error) {
		_, err := weighCargo.RunChild(ctx, run, "weigh", key)
		return commitEffect(surveyCargo, key), cmp.Or(err, run.Sleep(ctx, "survey", time.Duration(key)*10*time.Second))
	})
	archivePapers.Handle(k, func(ctx context.Context, run *callkernel.Run, key int) (callkernel.CommitFunc[int], error) {
		return commitEffect(archivePapers, key), run.Sleep(ctx, "archive", time.Duration(key)*5*time.Second)
	})
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS effects (name TEXT)`)
		return err
	})
}

func commitEffect(method fmt.Stringer, key int) callkernel.CommitFunc[int] {
	return func(ctx context.Context, tx *callkernel.Tx) (int, error) {
		return key, insertEffect(ctx, tx, fmt.Sprint(method, " ", key))
	}
}

func (a clearanceApp) countOpenHolds(key int) (count int) {
	for _, isReleased := range a.scenario.logs[key].isReleased {
		if !isReleased {
			count++
		}
	}
	return count
}

func (a clearanceApp) runClearance(ctx context.Context, run *callkernel.Run, key int) (callkernel.CommitFunc[int], error) {
	a.scenario.logs[key].calls[run.Info().CallID] = true
	var survey, filing *callkernel.Child[int]
	register, hold := func() error { return a.registerClearance(ctx, run, key) }, func() error { return a.holdShipment(ctx, run, key) }
	prepare := func() error {
		_, err := archivePapers.CallChild(ctx, run, "archive", key, callkernel.WithDetached())
		if err == nil {
			survey, err = surveyCargo.CallChild(ctx, run, "survey", key, callkernel.WithTimeout(25*time.Second))
		}
		if err == nil {
			_, err = payFee.RunChild(ctx, run, "fee", key)
		}
		return err
	}
	file := func() (err error) {
		filing, err = filePapers.CallChild(ctx, run, "file", key)
		return err
	}
	phases := []func() error{prepare, file, register, hold}
	if isRefused(key) {
		phases = []func() error{register, prepare, hold, file}
	}
	for _, phase := range phases {
		if err := phase(); err != nil {
			return nil, err
		}
	}
	_, err := filing.Wait(ctx)
	if err == nil {
		_, err = survey.Wait(ctx)
	}
	return commitEffect(clearShipment, key), err
}

func (a clearanceApp) registerClearance(ctx context.Context, run *callkernel.Run, key int) error {
	log := a.scenario.logs[key]
	// The checks use committed results, since a leader that resumes from a pause can run a function that never commits.
	registeredKey, err := callkernel.Do(ctx, run, "register", func(context.Context) (string, error) {
		if log.isVoided[run.IdempotencyKey()] {
			return "a voided key", nil
		}
		if a.process.IsAlive() {
			log.isVoided[run.IdempotencyKey()] = false
		}
		return run.IdempotencyKey(), nil
	})
	if err == nil && registeredKey != run.IdempotencyKey() {
		a.failIfAlive("clearance %d has the key %s, and has registered under %s", key, run.IdempotencyKey(), registeredKey)
	}
	return err
}

func (a clearanceApp) holdShipment(ctx context.Context, run *callkernel.Run, key int) error {
	log := a.scenario.logs[key]
	hold, err := takeHold.CallChild(ctx, run, "hold", key)
	if err != nil {
		return err
	}
	if openHoldCount, err := hold.Wait(ctx); err != nil {
		return err
	} else if openHoldCount > 0 {
		a.failIfAlive("clearance %d has taken a hold before its previous one was released", key)
	}
	if _, wasSeen := log.isReleased[hold.ID()]; !wasSeen {
		log.isReleased[hold.ID()] = false
	}
	return nil
}
