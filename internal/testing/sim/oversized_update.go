package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// maxChangedBytes is above what any function of a workload changes.
const maxChangedBytes = 1 << 20

// scheduleOversizedUpdate adds a function that exceeds maxChangedBytes to a random batch. The checks of the scenario show
// that the batch's other functions are not affected.
func (s *simulation) scheduleOversizedUpdate(duration time.Duration) {
	if s.limits.MaxChangedBytes != maxChangedBytes || s.limits.CacheBytes > maxChangedBytes || s.Random().IntN(2) == 0 {
		return
	}
	s.scheduleAction(s.drawOffset(duration), func() error {
		instance := s.drawNode().Instance
		if instance.CheckServing() != nil {
			return nil
		}
		process := instance.Process
		process.Go(func() {
			switch err := process.Kernel.Update(process.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.ExecContext(ctx, "CREATE TABLE oversized AS SELECT zeroblob(?)", 3*maxChangedBytes)
				return err
			}); { // Any other fault can fail it too.
			case err == nil:
				s.Fail(fmt.Errorf("%s has committed an Update of more than %d bytes", instance.Name, maxChangedBytes))
			case errors.Is(err, callkernel.ErrTransactionTooLarge):
				s.Counters["oversized_update_refused"]++
			}
		})
		return nil
	})
}
