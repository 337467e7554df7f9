package handoff

import (
	"cmp"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// SenderAdmission decides which new calls an instance accepts for the shards that it is releasing. A run or call that keeps such a
// shard may wait, directly or through other calls, for a signal that the handler of any new call sends:
//
//  1. While a scan of those records finds one that waits, every method is admitted.
//  2. A method is excluded once it has left a waiting run or a hook, so each prolongs the release only once.
//  3. If the oldest waiting record stays the same for a timeout, the exclusions end, since the sender may have an excluded method. The
//     timeout doubles each time, so it eventually exceeds every wait that ends without such a call.
//
// The state is volatile and needs no undo, since only a shard that is still owned accepts a call. The zero value admits nothing.
type SenderAdmission struct {
	// oldestWaiter is the lowest id of a waiting record in the latest complete scan, and scannedWaiter in the current one, or 0.
	oldestWaiter, scannedWaiter base.RecordID
	excluded                    map[base.MethodName]bool
	// ignoredThrough is the latest id at the latest reset of excluded. Records up to it exclude no method.
	ignoredThrough base.RecordID
	resetCount     int
	// changedAt is when oldestWaiter last changed or excluded last grew.
	changedAt time.Duration
}

// IsAdmitted reports whether a new call of method may run in a shard that the instance is releasing.
func (a *SenderAdmission) IsAdmitted(method base.MethodName) bool {
	return a.oldestWaiter != 0 && !a.excluded[method]
}

// NoteWait adds the record id, which waits for a signal or a callee, to the current scan.
func (a *SenderAdmission) NoteWait(id base.RecordID) {
	a.scannedWaiter = min(cmp.Or(a.scannedWaiter, id), id)
}

// ExcludeMethod reports that method has left the record id, which delays a release.
func (a *SenderAdmission) ExcludeMethod(method base.MethodName, id base.RecordID, now time.Duration) {
	if id <= a.ignoredThrough || a.excluded[method] {
		return
	}
	if a.excluded == nil {
		a.excluded = map[base.MethodName]bool{}
	}
	a.excluded[method], a.changedAt = true, now
}

// EndScan completes the current scan. lastID is the id of the instance's latest record.
func (a *SenderAdmission) EndScan(now, firstTimeout time.Duration, lastID base.RecordID) {
	switch {
	case a.scannedWaiter != a.oldestWaiter:
		a.oldestWaiter, a.changedAt = a.scannedWaiter, now
	case a.oldestWaiter != 0 && len(a.excluded) > 0 && (now-a.changedAt)>>a.resetCount >= firstTimeout:
		a.excluded, a.ignoredThrough = nil, lastID
		a.resetCount++
	}
	a.scannedWaiter = 0
}
