package supervisor

import (
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/store"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
)

// writeResolutions stands in for an operator. From the history, lost rows included, it establishes the
// outcome of each call in doubt whose result no callee can still send.
func (s *supervisor) writeResolutions(ctx context.Context) error {
	resolutions := make(checker.Resolutions)
	var idsWithRun []base.CallID
	holdings, _, err := s.manifest.ListHoldings(ctx)
	if err != nil {
		return err
	}
	for _, holding := range holdings {
		if err := instance.QueryDatabase(ctx, holding.DatabasePath, func(snapshot *database.Tx) error {
			state, err := store.NewReader(snapshot).ReadSnapshot()
			for _, call := range state.Calls {
				if call.State == base.StateInDoubt {
					resolutions[call.ID] = 0
				}
			}
			for _, run := range state.Runs {
				// An abandoned run has no result, and itself waits for the outcome.
				if !run.Abandoned {
					idsWithRun = append(idsWithRun, run.CallID)
				}
			}
			return err
		}); err != nil {
			return err
		}
	}
	for _, id := range idsWithRun {
		delete(resolutions, id)
	}
	for _, holding := range holdings {
		err := errors.Join(s.manifest.ReadObservations(holding.Instance, resolutions), holding.ReadRows(ctx, resolutions, checker.NewPendingWork()))
		if err != nil {
			return err
		}
	}
	return instance.WriteJSON(s.manifest.GetPath(instance.ResolutionsFile), resolutions)
}
