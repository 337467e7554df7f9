package protocol

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// maxEarlyResponseBytes bounds the work that deferred outcomes add to a transaction, whose byte limit they bypass.
const maxEarlyResponseBytes = 16 << 10

// EarlyResultTable is the only part of a Machine that is safe for concurrent use. A network task passes it each final status, and
// readers ask it which records they may show. early_results.go has the rules.
type EarlyResultTable struct {
	// epoch, and the keys of inherited, never change.
	epoch base.Epoch
	// inherited has the calls that had a mark when the machine was loaded. The values belong to the writer.
	inherited map[base.RecordID]*inheritedMark
	// hasBacklog says that calls wait for the credit that a deferred outcome holds.
	hasBacklog atomic.Bool
	// receivedCount counts the outcomes that have ever been deferred.
	receivedCount atomic.Int64
	// pausedUntil is the monotonic time until which no outcome is deferred.
	pausedUntil atomic.Int64

	// mutex guards the fields below, and those of a permit. Only the writer changes the keys of permits.
	mutex   sync.Mutex
	permits map[base.RecordID]*earlyPermit
	// deferred has the outcomes that are not committed, oldest first. Its elements are never overwritten, so readers can keep a copy.
	deferred DeferredOutcomes
}

// earlyPermit describes a call whose mark this machine has committed.
type earlyPermit struct {
	// markedAt never changes.
	markedAt time.Duration
	// session is nil while the permit accepts no status.
	session    *session
	channelTag uint64
	sequence   wire.Sequence
	// call and cancelCode are those of the latest commit.
	call       record.CallSummary
	cancelCode base.Code
	// isOrdered says that a later call may wait for the commit of the outcome.
	isOrdered bool
	outcome   *deferredOutcome
}

// deferredOutcome is a final status that the application may know before it is committed. It never changes.
type deferredOutcome struct {
	status     wire.Status
	session    *session
	position   base.Position
	receivedAt time.Duration
}

// DeferredOutcomes are the outcomes that awaited their commit at one instant.
type DeferredOutcomes []*deferredOutcome

// Contains reports whether one of the outcomes belongs to the call id.
func (d DeferredOutcomes) Contains(id base.CallID) bool {
	return slices.ContainsFunc(d, func(outcome *deferredOutcome) bool { return outcome.status.CallID == id })
}

// ListCalls returns the calls of the outcomes.
func (d DeferredOutcomes) ListCalls() (ids []base.RecordID) {
	for _, outcome := range d {
		ids = append(ids, outcome.status.CallID.Counter)
	}
	return ids
}

// DeferOutcome takes status, which has arrived on conn, if it may be returned before its commit. The machine then applies and
// acknowledges it, so it must be removed from its frame. isUrgent says that something other than a reader waits for that commit.
func (t *EarlyResultTable) DeferOutcome(conn base.Conn, header wire.Header, status *wire.Status, now time.Duration) (isDeferred, isUrgent bool) {
	if status.CallerEpoch != t.epoch || !status.State.IsFinal() || status.Rejected || len(status.Response) > maxEarlyResponseBytes ||
		int64(now) < t.pausedUntil.Load() {
		return false, false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	permit := t.permits[status.CallID.Counter]
	if permit == nil || !permit.accepts(conn, header, status) {
		return false, false
	}
	permit.outcome = &deferredOutcome{status: *status, session: permit.session, position: header.Position, receivedAt: now}
	t.deferred = append(t.deferred, permit.outcome)
	t.receivedCount.Add(1)
	return true, permit.isOrdered || status.AckNow || t.hasBacklog.Load()
}

func (p *earlyPermit) accepts(conn base.Conn, header wire.Header, status *wire.Status) bool {
	switch {
	case p.session == nil || p.outcome != nil:
		return false
	case p.session.conn != conn || p.channelTag != header.ChannelTag || p.sequence != status.Sequence || p.call.ID != status.CallID:
		return false
	case status.State == base.StateCancelled: // After an expiry at the callee, a later cancel request could still decide the error code.
		return p.cancelCode != ""
	default:
		return status.State == base.StateDone || status.Error != nil
	}
}

// ReadOutcome reports whether the call id has a deferred outcome. It then sets the fields of call that Wait and WaitCancel read, to
// the values that the commit will give them. The caller must not modify the response.
func (t *EarlyResultTable) ReadOutcome(id base.CallID, call *record.CallRecord) (isDeferred bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	permit := t.permits[id.Counter]
	if permit == nil || permit.outcome == nil || permit.call.ID != id {
		return false
	}
	status := &permit.outcome.status
	*call = permit.call.BuildRecord()
	call.State, call.Phase, call.CancelCode = status.State, record.PhaseFinished, permit.cancelCode
	if status.State == base.StateCancelled {
		call.Error, call.StoppedBy = newCancelError(permit.cancelCode), status.CancelNumber
	} else {
		call.Response.Data, call.Error = status.Response, status.Error
	}
	return true
}

// IsUnconfirmed reports whether call, the machine's current record, may be behind an outcome that a Wait has returned.
func (t *EarlyResultTable) IsUnconfirmed(call *record.CallRecord) bool {
	if !call.AllowsEarlyResult {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	permit := t.permits[call.ID.Counter]
	return t.isInherited(call.ID) || permit != nil && permit.outcome != nil
}

// ListDeferred returns the outcomes that a snapshot which is taken afterwards may lack.
func (t *EarlyResultTable) ListDeferred() DeferredOutcomes {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.deferred
}

// IsUnconfirmedInSnapshot is IsUnconfirmed for a record of a snapshot that has followed the ListDeferred which returned deferred.
func (t *EarlyResultTable) IsUnconfirmedInSnapshot(call *record.CallRecord, deferred DeferredOutcomes) bool {
	return call.AllowsEarlyResult && (t.isInherited(call.ID) || deferred.Contains(call.ID))
}

// ListInherited returns the calls that had a mark at the takeover, in order, whether or not they still have it.
func (t *EarlyResultTable) ListInherited() []base.RecordID { return listKeys(t.inherited) }

func (t *EarlyResultTable) isInherited(id base.CallID) bool { return t.inherited[id.Counter] != nil }

// grantPermit lets the committed call c accept a final status on s, which may be nil. It reports whether c has a deferred outcome.
func (t *EarlyResultTable) grantPermit(c *call, s *session, channelTag uint64, now time.Duration) (hasOutcome bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	permit := t.permits[c.ID.Counter]
	if permit == nil {
		permit = &earlyPermit{markedAt: now, isOrdered: c.Options != nil && c.Options.OrderingKey != ""}
		t.permits[c.ID.Counter] = permit
	}
	permit.session, permit.channelTag, permit.sequence, permit.call, permit.cancelCode = s, channelTag, c.Sequence, c.Summarize(), c.CancelCode
	return permit.outcome != nil
}

// suspendPermit makes the call id accept no status until the next grantPermit. It returns its deferred outcome, or nil.
func (t *EarlyResultTable) suspendPermit(id base.CallID) *deferredOutcome {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	permit := t.permits[id.Counter]
	if permit == nil {
		return nil
	}
	permit.session = nil
	return permit.outcome
}

// removePermit follows the commit that has cleared the mark of the call id.
func (t *EarlyResultTable) removePermit(id base.CallID) {
	if t.permits[id.Counter] != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.permits, id.Counter)
	}
}

// removeOutcomes follows the commit of the oldest count outcomes.
func (t *EarlyResultTable) removeOutcomes(count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.deferred = t.deferred[count:]; len(t.deferred) == 0 {
		t.deferred = nil
	}
}
