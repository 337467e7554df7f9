package engine

import (
	"cmp"
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// Recover opens the database even if it is fenced, catches it up from its peers, and closes it.
// options.Recovery must be set.
func Recover(ctx context.Context, options Options) (base.RecoveryReport, error) {
	e, err := Open(ctx, options)
	if err != nil {
		return base.RecoveryReport{}, err
	}
	report, err := e.catchUp(ctx)
	return report, cmp.Or(e.Shutdown(context.WithoutCancel(ctx)), err)
}

func (e *Engine) catchUp(ctx context.Context) (report base.RecoveryReport, err error) {
	if restore := e.options.Recovery.Restore; restore != nil {
		if err := e.read(ctx, func() error { return e.machine.CheckRestoredState(*restore) }); err != nil {
			return report, err
		}
	}
	err = e.waitForRecoveryPhase(ctx)
	for isFinal := false; err == nil && !isFinal; {
		if err := e.Apply(ctx, (*protocol.Machine).StartCatchUp); err != nil {
			return report, err
		}
		if err := e.waitForRecoveryPhase(ctx); err != nil {
			return report, err
		}
		err = e.read(ctx, func() (err error) {
			report, isFinal = e.machine.BuildRecoveryReport()
			report.UsesPostgreSQL, err = store.NewReader(e.db).HasPostgreSQLTickets()
			return err
		})
	}
	if err != nil {
		return report, err
	}
	return report, e.Apply(ctx, (*protocol.Machine).FinishRecovery)
}

// waitForRecoveryPhase starts the timeout only now, since the commit before it can take longer.
func (e *Engine) waitForRecoveryPhase(ctx context.Context) error {
	if err := e.read(ctx, func() error {
		e.machine.RestartRecoveryTimeout()
		return nil
	}); err != nil {
		return err
	}
	return e.WaitUntil(ctx, (*protocol.Machine).CheckRecoveryPhase)
}
