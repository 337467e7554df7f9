package callkernel

import (
	"cmp"
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

const defaultRecoverTimeout = 5 * time.Second

type (
	// RecoverOptions configures [Recover]. Timeout bounds the wait for peers that make no progress,
	// 5 seconds by default. Force recovers even if no reachable peer proves a loss.
	RecoverOptions = base.RecoverOptions
	// RecoveryReport lists the calls that [Recover] recovered, those that lost their effect, and
	// those that are in doubt.
	RecoveryReport = base.RecoveryReport
	// RecoveryEntry is one call in a [RecoveryReport].
	RecoveryEntry = base.RecoveryEntry
	// UnreachablePeer is a peer whose records a [RecoveryReport] lacks.
	UnreachablePeer = base.UnreachablePeer
)

// Recover catches up a stopped instance whose database has lost commits, so that [Open] accepts it
// again. It is what "callkernel recover" runs; docs/recovery.md describes the procedure.
//
// The instance takes a new incarnation, and peers accept no other copy of its database afterwards.
// No call, run or timer that was open in the database executes again: each gets its outcome from a
// peer or is in doubt. Recover runs no handler or hook, and changes no call of a database that lost
// nothing. Call it again after an error, or to include peers that were unreachable.
func Recover(ctx context.Context, config Config, options RecoverOptions) (RecoveryReport, error) {
	options.Timeout = cmp.Or(options.Timeout, defaultRecoverTimeout)
	if options.Timeout < 0 {
		return RecoveryReport{}, base.Errorf(CodeInvalidArgument, "RecoverOptions.Timeout is negative: %v", options.Timeout)
	}
	engineOptions, err := config.buildEngineOptions(ctx)
	if err != nil {
		return RecoveryReport{}, err
	}
	engineOptions.Recovery = &options
	return engine.Recover(ctx, engineOptions)
}
