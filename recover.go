package callkernel

import (
	"cmp"
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/node"
)

const defaultRecoverTimeout = 5 * time.Second

// RecoverOptions configures [Recover]. Its fields are:
//
//	Timeout time.Duration // bounds the wait for peers that make no progress; default: 5 seconds
//	Force   bool          // recovers even if no reachable peer proves that commits were lost
//
// Only "callkernel restore --in-place" sets its further field Restore.
type RecoverOptions = base.RecoverOptions

// RecoveryReport is the result of [Recover]. Its lists are complete only if UnreachablePeers and Unaccounted are
// empty, so check those two first. Its fields are:
//
//	Instance         string
//	Incarnation      string
//	Reason           string          // why the instance took a new incarnation, or "" if it needed none
//	Recovered        []RecoveryEntry // its open calls whose outcome came from the callee
//	LostEffects      []RecoveryEntry // calls to it that are done, but whose effect it lacks
//	UsesPostgreSQL   bool            // effects of callkernelpg.HandleTx remain there, also those of listed calls; never repeat them unchecked
//	ExtraEffects     []RecoveryEntry // runs with a second effect, or an effect under a failed or cancelled call
//	LostCalls        []RecoveryEntry // calls that the lost commits made, with their state at the callee
//	AbandonedRuns    []RecoveryEntry // runs that were open; they are undone only if their call ends failed or cancelled
//	InDoubt          []RecoveryEntry // calls of and to it, and its timers, with no known outcome
//	UnreachablePeers []UnreachablePeer
//	Unaccounted      []UnaccountedPeriod
//
// EarlierLostEffects, EarlierExtraEffects and EarlierLostCalls have the entries of losses from which the database had been recovered before.
// RestoredUntil, RestoreTime, PrecedesSiblingLoss and NewlyListedPeers let "callkernel restore --in-place" join the reports of a service.
type RecoveryReport = base.RecoveryReport

// RecoveryEntry is one call in a [RecoveryReport]. Its fields are:
//
//	CallID     CallID
//	Method     string // "SERVICE.NAME" or "timer:NAME"
//	Caller     string
//	Callee     string // "" if it is not known
//	State      State
//	RoutingKey string            // for a lost call, known only if its caller has an archive
//	Labels     map[string]string // the same
type RecoveryEntry = base.RecoveryEntry

// UnreachablePeer is a peer whose records a [RecoveryReport] lacks. Its fields are:
//
//	Instance string
//	Error    string
type UnreachablePeer = base.UnreachablePeer

// UnaccountedPeriod is a time in which calls between a recovered instance and a peer may have been lost without a record on
// either side, usually because the backup is older than the peer's Config.Retention. Its fields are:
//
//	Peer     string
//	From     time.Time // precedes the last commit of the restored database; zero if that has no call or run
//	Until    time.Time
//	MaxCalls uint64    // bounds the number of those calls; 0 if that is not known
//	Reason   string
type UnaccountedPeriod = base.UnaccountedPeriod

// Recover catches up a stopped instance whose database has lost commits, so that [Open] accepts it
// again. It is what "callkernel recover" runs; docs/recovery.md describes the procedure.
//
// The instance takes a new incarnation, and peers accept no other copy of its database afterwards.
// No call, run or timer that was open in the database executes again: each gets its outcome from a
// peer or is in doubt. Recover runs no handler or hook, and changes no call of a database that lost
// nothing. If it returns [ErrUnaccounted], the instance is recovered and the report is valid, but may lack lost effects.
// Call it again after any other error, or to include peers that were unreachable.
//
// A replicated instance needs it only after the loss of a majority. If that instance gets no leader within the timeout,
// Recover fails. With Force, it continues the instance from this node's replica, like [Kernel.ForceInstance].
// Force is also needed for a backup while other nodes of the service or all peers are unresponsive, and for replicas that a restore has replaced.
func Recover(ctx context.Context, config Config, options RecoverOptions) (RecoveryReport, error) {
	if err := applyRecoverDefaults(&options); err != nil {
		return RecoveryReport{}, err
	}
	nodeOptions, err := config.buildPinnedOptions(ctx)
	if err != nil {
		return RecoveryReport{}, err
	}
	return checkAccounted(node.Recover(ctx, nodeOptions, options))
}

func checkAccounted(report RecoveryReport, err error) (RecoveryReport, error) {
	if err == nil && len(report.Unaccounted) > 0 {
		err = base.Errorf(CodeUnaccounted, "instance %s is recovered, but nobody can account for its calls with %s, because %s; "+
			"compare the business data of each period in RecoveryReport.Unaccounted",
			report.Instance, report.Unaccounted[0].Peer, report.Unaccounted[0].Reason)
	}
	return report, err
}

func applyRecoverDefaults(options *RecoverOptions) error {
	if options.Timeout = cmp.Or(options.Timeout, defaultRecoverTimeout); options.Timeout < 0 {
		return base.Errorf(CodeInvalidArgument, "RecoverOptions.Timeout is negative: %v", options.Timeout)
	}
	return nil
}
