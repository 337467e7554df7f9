package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
)

// Only a commit that was proposed during a wait can replace its read round.
func TestEarlierCommitDoesNotConfirmStatus(t *testing.T) {
	reminder := callkernel.NewTimer[int]("reminder")
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred, leader, done := f.findPreferredMachine(), f.findActivation(soleInstance), f.Controller().NewSignal()
		var id callkernel.TimerID
		var err error
		leader.process.Go(func() {
			defer done.Notify()
			if err = leader.kernel.Update(leader.ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
				id, err = reminder.Set(ctx, tx, time.Hour, 0)
				return err
			}); err != nil {
				return
			}
			if _, err = leader.kernel.GetStatus(leader.ctx, id); err != nil {
				return
			}
			defer cutLinks(preferred.Instance, netfault.AllPeers)()
			ctx, cancel := base.WithTimeout(leader.ctx, leader.process, 100*time.Millisecond)
			defer cancel()
			if status, statusErr := leader.kernel.GetStatus(ctx, id); statusErr == nil {
				err = fmt.Errorf("a leader without a majority reported the state %s", status.State)
			}
		})
		if waitErr := done.Wait(f.Controller().Context()); waitErr != nil || err != nil {
			return errors.Join(waitErr, err)
		}
		f.Sleep(5 * time.Second)
		leader = f.findActivation(soleInstance)
		leader.process.Go(func() {
			defer done.Notify()
			err = leader.kernel.Update(leader.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.Cancel(ctx, id)
				return err
			})
		})
		waitErr := done.Wait(f.Controller().Context())
		return errors.Join(waitErr, err)
	})
}
