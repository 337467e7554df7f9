package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// The function reads a state that the successor may have changed, so its error must not reach the caller.
func TestDeposedLeaderReturnsNoErrorOfUpdateFunction(t *testing.T) {
	runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 1}, 3, func(f *fleet) error {
		if err := f.callInstance("trucks.0", time.Second); err != nil {
			return err
		}
		old := f.findActivation("trucks.0")
		var result error
		hasRun := false
		old.process.Go(func() {
			result = old.kernel.Update(context.WithoutCancel(old.ctx), func(context.Context, *callkernel.Tx) error {
				hasRun = true
				old.process.Pause()
				old.process.Sleep(21 * time.Second) // The node learns of its successor before the function returns.
				return errors.New("the row does not exist")
			})
		})
		f.Sleep(20 * time.Second)
		old.process.Resume()
		f.Sleep(time.Minute)
		if !hasRun || !errors.Is(result, callkernel.ErrMoved) {
			return fmt.Errorf("the function has run: %t, and Update returned %w, expected true and ErrMoved", hasRun, result)
		}
		return nil
	})
}
