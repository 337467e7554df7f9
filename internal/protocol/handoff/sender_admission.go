package handoff

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// SenderAdmission decides which new calls an instance accepts for the shards that it is releasing. A record, which is a run, call or
// timer that keeps such a shard, may wait for a signal or a cancel that the handler of any new call sends. No call is admitted unless a
// record waits. Otherwise the records that its method has left during the release decide:
//
//  1. A method that has left neither a hook nor a waiting record is admitted.
//  2. A method that has left only calls with hooks, or has sent a signal or a cancel, is admitted while a record up to senderBound is
//     open. That bound covers the records that rules 1 and 3 have admitted, and does not grow through this rule. A Timer or Receiver
//     that it admits needs its own sender, so the methods of a lower senderRank are admitted up to a bound that also covers those records.
//  3. Every method is admitted during a generation. One begins when the oldest record has been the same for the stall timeout, and ends
//     when the records that were open at its beginning have closed. Each doubles the timeout.
//
// Every sender is served: while its receiver is open, the oldest record can change only finitely often, so a generation begins that
// lasts until the receiver has closed. Only a sender outside rules 1 and 2 waits for that.
//
// The release ends under any traffic whose records close within some duration D without rule 3. A generation then lasts at most D, and
// none begins once the timeout exceeds D. Each method raises senderBound at most four times, and the highest rank of rule 2 ends D after
// the last increase. Each lower rank ends D after the one above. Rule 1 adds no waiting record, so it ends with the last wait, and the
// remaining records close.
//
// No rule ends a release while each new run needs a later call of its own method, since the two are indistinguishable before they run.
// The same holds for two methods of one rank above plainRank.
//
// The state is volatile and needs no undo, since only a shard that is still owned accepts a call. The zero value admits nothing.
type SenderAdmission struct {
	methods map[base.MethodName]methodHistory
	// hadWaiter says that the latest complete scan has found a waiting record, and hasWaiter that the current one has.
	hadWaiter, hasWaiter bool
	// oldestID is the lowest id of an open record, since changedAt.
	oldestID  base.RecordID
	changedAt time.Duration
	// senderBound is the id bound of rule 2. generationBound is that of rule 3, or 0 between generations.
	senderBound, generationBound base.RecordID
	generationCount              int
	// extendedBounds has the bound of each rank, which follows the latest id while rule 2 admits a method of a higher rank.
	extendedBounds [rankCount]base.RecordID
}

// RecordKind classifies a record that delays a release.
type RecordKind uint8

const (
	// CallWithHook is a call that has OnResult or OnCompensate.
	CallWithHook RecordKind = iota + 1
	// Parent is a run that waits only for calls.
	Parent
	// Timer is a timer, which may wait for a cancel, but also ends without one.
	Timer
	// Receiver is a run that waits for a signal.
	Receiver
)

// senderRank orders the methods of rule 2. The records of one rank are more likely to wait for a lower rank than the reverse.
type senderRank uint8

const (
	plainRank senderRank = iota
	timerRank
	signallingReceiverRank
	cancellingReceiverRank
	rankCount
)

type methodHistory struct {
	// highestKind is the highest kind of the records that the method has left, or 0.
	highestKind RecordKind
	// isSender says that the method has sent a signal or a cancel, and hasSentSignal that it has sent a signal.
	isSender, hasSentSignal bool
}

func (h methodHistory) getRank() senderRank {
	switch {
	case h.highestKind < Timer:
		return plainRank
	case h.highestKind == Timer:
		return timerRank
	case h.hasSentSignal:
		return signallingReceiverRank
	}
	return cancellingReceiverRank
}

// IsAdmitted reports whether a new call of method may run in a shard that the instance is releasing.
func (a *SenderAdmission) IsAdmitted(method base.MethodName) bool {
	if !a.hadWaiter && !a.hasWaiter {
		return false
	}
	history := a.methods[method]
	return history.highestKind == 0 || a.isAdmittedSender(history) || a.generationBound != 0
}

// isAdmittedSender applies rule 2.
func (a *SenderAdmission) isAdmittedSender(history methodHistory) bool {
	isLikelySender := history.highestKind == CallWithHook || history.isSender
	return isLikelySender && a.oldestID <= max(a.senderBound, a.extendedBounds[history.getRank()])
}

// NoteWait reports that the current scan has found a waiting record.
func (a *SenderAdmission) NoteWait() { a.hasWaiter = true }

// EndScan completes the current scan.
func (a *SenderAdmission) EndScan() { a.hadWaiter, a.hasWaiter = a.hasWaiter, false }

// NoteRecord reports that method has left a record of kind. lastID is the id of the instance's latest record.
func (a *SenderAdmission) NoteRecord(method base.MethodName, kind RecordKind, lastID base.RecordID) {
	if history := a.methods[method]; kind > history.highestKind {
		history.highestKind, a.senderBound = kind, lastID
		a.setHistory(method, history)
	}
}

// NoteSender reports that method has sent a signal if isSignal is set, and otherwise a cancel.
func (a *SenderAdmission) NoteSender(method base.MethodName, isSignal bool) {
	history := a.methods[method]
	history.isSender, history.hasSentSignal = true, history.hasSentSignal || isSignal
	a.setHistory(method, history)
}

func (a *SenderAdmission) setHistory(method base.MethodName, history methodHistory) {
	if a.methods == nil {
		a.methods = map[base.MethodName]methodHistory{}
	}
	a.methods[method] = history
}

// Advance begins and ends generations. oldestID is the lowest id of an open record, and lastID the id of the instance's latest record.
func (a *SenderAdmission) Advance(oldestID, lastID base.RecordID, now, firstTimeout time.Duration) {
	if a.oldestID == 0 || a.generationBound != 0 {
		a.senderBound = lastID
	}
	highestRank := plainRank
	for _, history := range a.methods {
		if a.isAdmittedSender(history) {
			highestRank = max(highestRank, history.getRank())
		}
	}
	for rank := range highestRank {
		a.extendedBounds[rank] = lastID
	}
	if oldestID != a.oldestID {
		a.oldestID, a.changedAt = oldestID, now
	}
	if oldestID > a.generationBound {
		a.generationBound = 0
	}
	if a.generationBound == 0 && (a.hadWaiter || a.hasWaiter) && (now-a.changedAt)>>a.generationCount >= firstTimeout {
		a.generationBound = lastID
		a.generationCount++
	}
}
