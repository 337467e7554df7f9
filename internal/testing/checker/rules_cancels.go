package checker

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func (e *evaluator) checkCancels(final *Event) {
	requests, outcomes := e.byKind[KindCancelRow], e.byKind[KindCancelOutcome]
	for _, observed := range e.byKind[KindCancelCommitted] {
		if findByNumber(requests, observed.Number) == nil {
			e.reportViolation(G7, "cancel request %d was committed, but its row is not in the database", observed.Number)
		}
	}
	var stoppedCount, finishedCount int
	for index, outcome := range outcomes {
		switch earlier := findByNumber(outcomes[:index], outcome.Number); {
		case earlier != nil:
			if earlier.HasFlag(FlagStopped) != outcome.HasFlag(FlagStopped) {
				e.reportViolation(G3, "cancel request %d reported both stopped and already finished", outcome.Number)
			}
		case !outcome.HasFlag(FlagStopped):
			finishedCount++
		case outcome.State != base.StateCancelled || final.State == base.StateDone:
			e.reportViolation(G3, "cancel request %d reported stopped, but the call finished", outcome.Number)
		default:
			stoppedCount++
		}
	}
	if stoppedCount > 1 {
		e.reportViolation(G3, "%d cancel requests each reported that they stopped the call", stoppedCount)
	}
	if final.State == base.StateCancelled && final.Code == base.CodeCancelled && finishedCount > 0 && finishedCount == len(requests) {
		e.reportViolation(G3, "the call was cancelled, but every cancel request reported already finished")
	}
	e.countCheck(G3, len(outcomes) > 0)
	e.summary.Cancels += int64(len(requests))
	e.summary.CancelsStopped += int64(stoppedCount)
	e.summary.CancelsAlreadyFinished += int64(finishedCount)
}

func findByNumber(events []*Event, number uint64) *Event {
	if index := slices.IndexFunc(events, func(event *Event) bool { return event.Number == number }); index >= 0 {
		return events[index]
	}
	return nil
}
