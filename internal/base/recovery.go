package base

import "time"

// RecoverOptions configures a recovery.
type RecoverOptions struct {
	// Timeout is how long the recovery waits for peers that make no progress. Default: 5 seconds.
	Timeout time.Duration
	// Force takes a new incarnation even if no reachable peer proves that commits were lost.
	Force bool
	// Restore is nil, or the options of the restore in place that asks for the recovery. A database of another time is then refused.
	Restore *RestoreOptions
}

// RecoveryReport is the result of a recovery. Its lists are complete only if UnreachablePeers and Unaccounted are empty.
type RecoveryReport struct {
	Instance    string `json:"instance"`
	Incarnation string `json:"incarnation"`
	// Reason says why the instance took a new incarnation. It is empty if it needed none.
	Reason string `json:"reason"`
	// Recovered lists the instance's open calls that got their outcome from the callee.
	Recovered []RecoveryEntry `json:"recovered"`
	// LostEffects lists the calls to the instance that are done, but whose effect it lacks.
	LostEffects []RecoveryEntry `json:"lost_effects"`
	// UsesPostgreSQL says that the database has been attached to callkernelpg. The effects of its HandleTx then remain in PostgreSQL,
	// also for the calls in LostEffects, AbandonedRuns and InDoubt.
	UsesPostgreSQL bool `json:"uses_postgresql,omitzero"`
	// ExtraEffects lists the runs that have or may get an effect besides the outcome of their call, with their state.
	ExtraEffects []RecoveryEntry `json:"extra_effects"`
	// LostCalls lists the calls that the lost commits made, with their state at the callee.
	LostCalls []RecoveryEntry `json:"lost_calls"`
	// AbandonedRuns lists the runs that were open in the database. They are not resumed, and are undone only if
	// their call ends failed or cancelled.
	AbandonedRuns []RecoveryEntry `json:"abandoned_runs"`
	// InDoubt lists the calls of and to the instance, and its timers, whose outcome nobody knows yet.
	InDoubt          []RecoveryEntry   `json:"in_doubt"`
	UnreachablePeers []UnreachablePeer `json:"unreachable_peers"`
	// Unaccounted lists the periods whose calls may be missing from LostEffects, ExtraEffects and LostCalls.
	Unaccounted []UnaccountedPeriod `json:"unaccounted"`
	// These lists have the entries of losses from which the database had been recovered before.
	EarlierLostEffects  []RecoveryEntry `json:"earlier_lost_effects"`
	EarlierExtraEffects []RecoveryEntry `json:"earlier_extra_effects"`
	EarlierLostCalls    []RecoveryEntry `json:"earlier_lost_calls"`
	// RestoredUntil is the time until which a database that a restore in place has downloaded has every commit, and otherwise zero.
	// RestoreTime is the time that this restore has requested, or zero for the end of the archive.
	RestoredUntil time.Time `json:"restored_until,omitzero"`
	RestoreTime   time.Time `json:"restore_time,omitzero"`
	// PrecedesSiblingLoss says that another instance of the service has been replaced since an earlier report of this recovery has read it.
	PrecedesSiblingLoss bool `json:"precedes_sibling_loss,omitzero"`
	// NewlyListedPeers are the peers whose records the repetition of a finished recovery has read for the first time.
	NewlyListedPeers []string `json:"newly_listed_peers,omitzero"`
}

// UnaccountedPeriod is a time in which calls between the instance and Peer may have been lost without a record on either side.
type UnaccountedPeriod struct {
	Peer string `json:"peer"`
	// From precedes the last commit that the database has kept. It is zero if the database has no call or run.
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until"`
	// MaxCalls bounds the number of those calls, or is 0 if that is not known.
	MaxCalls uint64 `json:"max_calls,omitzero"`
	Reason   string `json:"reason"`
}

// RecoveryEntry is one call in a RecoveryReport.
type RecoveryEntry struct {
	CallID CallID `json:"call_id"`
	Method string `json:"method"`
	Caller string `json:"caller"`
	// Callee is empty if it is not known.
	Callee string `json:"callee"`
	State  State  `json:"state"`
	// RoutingKey and Labels are those of the call. A callee knows them only if the caller has an archive.
	RoutingKey string            `json:"routing_key,omitzero"`
	Labels     map[string]string `json:"labels,omitzero"`
}

// UnreachablePeer is a peer whose records a RecoveryReport lacks.
type UnreachablePeer struct {
	Instance string `json:"instance"`
	Error    string `json:"error"`
}
