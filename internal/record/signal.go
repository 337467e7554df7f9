package record

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Signal is a stored signal. The caller keeps all signals of a call until that is final, so that it can send them to
// each callee to which it binds the call. The callee keeps those that the handler has not consumed. The caller also keeps
// those of a failed re-drive that its callee has dropped.
type Signal struct {
	wire.Signal
	// Number counts the signals of one call densely, from 1.
	Number uint64
	// StoredAt is by the event clock of the instance that stores the signal; see DeadlineClock.UpgradeOffset.
	StoredAt base.WallTime
}

// SignalStorage is the part of Storage that holds signals. owner is the id of a call or of a run.
type SignalStorage interface {
	SaveSignal(owner base.RecordID, signal Signal)
	// ListSignals returns the next signals after the number after. It stops once their size has reached maxBytes.
	ListSignals(owner base.RecordID, after uint64, maxBytes int) []Signal
	// FindSignal returns the signal with name that has the lowest number.
	FindSignal(owner base.RecordID, name string) (Signal, bool)
	DeleteSignal(owner base.RecordID, number uint64)
	DeleteSignals(owner base.RecordID)
}

// RunWait is immutable, and says what a run waits for. Execution.WakeAt is the timeout of the wait, or 0.
//
// Neither its start nor its end needs a write, since a handler that runs again arrives at the same wait. So it is valid
// in a stored run only if that is evicted.
type RunWait struct {
	Children []base.RecordID
	Signals  []string
}
