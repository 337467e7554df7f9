package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// evaluator applies the rules to one group of events at a time, and accumulates a Summary.
type evaluator struct {
	options Options
	summary Summary
	group
}

// group is the evidence on one subject.
type group struct {
	subject subject
	events  []Event
	// byKind indexes the events of the call itself, and childRows the hook rows of its children.
	byKind    [kindCount][]*Event
	childRows []*Event
	// isAffectedByLoss says that a Loss may have destroyed commits that concern the subject.
	isAffectedByLoss bool
	isLossUndetected bool
	hasSteppedClock  bool
	hasViolation     bool
}

func (e *evaluator) checkGroup(key subject, events []Event) {
	e.loadGroup(key, events)
	switch {
	case key.kind == subjectToken:
		e.checkToken()
	case key.kind == subjectOrderingKey:
		e.checkOrderingKey()
	case e.findEvent(KindTimerSetRow, KindTimerStoppedRow, KindTimerFiredRow) != nil:
		e.checkTimer()
	default:
		e.checkCall()
	}
}

func (e *evaluator) loadGroup(key subject, events []Event) {
	e.subject, e.events, e.childRows = key, events, e.childRows[:0]
	e.isAffectedByLoss, e.isLossUndetected, e.hasViolation = false, false, false
	for kind := range e.byKind {
		e.byKind[kind] = e.byKind[kind][:0]
	}
	firstTime, lastTime := events[0].Time, events[0].Time
	for index := range events {
		event := &events[index]
		firstTime, lastTime = min(firstTime, event.Time), max(lastTime, event.Time)
		if key.kind == subjectCall && event.CallID != key.id {
			e.childRows = append(e.childRows, event)
		} else {
			e.byKind[event.Kind] = append(e.byKind[event.Kind], event)
		}
	}
	e.hasSteppedClock = slices.ContainsFunc(e.options.SteppedClocks, e.involvesInstance)
	for _, loss := range e.options.Losses {
		// A run that an undetected rollback repeats makes its descendants again, on any instance.
		mayRepeatChild := key.kind == subjectToken && !events[0].Parent.IsZero() && loss.Undetected && !loss.Confirmed
		if firstTime <= loss.To && (lastTime >= loss.From || !e.isSettled()) && (mayRepeatChild || e.involvesInstance(loss.Instance)) {
			e.isAffectedByLoss = true
			e.isLossUndetected = e.isLossUndetected || loss.Undetected && (!loss.Confirmed || e.countKeptRows(KindEffectRow) < 2)
		}
	}
}

// isSettled reports whether the subject's last event left no work pending on either side.
func (g *group) isSettled() bool {
	return len(g.byKind[KindEffectRow]) > 0 && len(g.byKind[KindResultRow]) > 0 || g.findEvent(KindTimerStoppedRow, KindTimerFiredRow) != nil
}

func (g *group) involvesInstance(instance string) bool {
	for index := range g.events {
		if g.events[index].Instance == instance || g.events[index].Peer == instance {
			return true
		}
	}
	return false
}

// findEvent returns the first event of the first of kinds that has one, or nil.
func (g *group) findEvent(kinds ...Kind) *Event {
	for _, kind := range kinds {
		if events := g.byKind[kind]; len(events) > 0 {
			return events[0]
		}
	}
	return nil
}

func (g *group) countKeptRows(kind Kind) (rowCount int) {
	for _, row := range g.byKind[kind] {
		if !row.HasFlag(FlagLost) {
			rowCount++
		}
	}
	return rowCount
}

// countCheck notes that the subject exercised property, so that a verdict cannot pass vacuously.
func (e *evaluator) countCheck(property Property, isExercised bool) {
	if isExercised {
		e.summary.Checks[property]++
	}
}

func (e *evaluator) reportViolation(property Property, format string, args ...any) {
	isFirst := !e.hasViolation
	e.hasViolation = true
	if e.isLossUndetected {
		if isFirst && e.subject.kind != subjectOrderingKey {
			e.summary.WithinLimit++
			e.summary.DuplicatesWithinLimit += int64(max(e.countKeptRows(KindEffectRow)-1, 0))
		}
		if isFirst && e.subject.kind == subjectToken {
			e.summary.RepeatedChildrenWithinLimit++
		}
		return
	}
	// G6 and G8 say that the other guarantees hold under clock steps and lost disks.
	if e.hasSteppedClock {
		e.summary.Violations[G6]++
	}
	if e.isAffectedByLoss && property != G8 {
		e.summary.Violations[G8]++
	}
	e.summary.addViolation(property, func() Violation { return e.describeGroup(property, fmt.Sprintf(format, args...)) })
}

func (g *group) describeGroup(property Property, message string) Violation {
	violation := Violation{Property: property, Message: message}
	if g.subject.kind == subjectCall {
		violation.CallID = g.subject.id
	}
	events := slices.Clone(g.events)
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	timelineBytes := 0
	for index := len(events) - 1; index >= 0; index-- {
		if events[index].CallID == violation.CallID {
			events[index].CallID, events[index].Token = base.CallID{}, 0
		}
		line := events[index].String()
		if timelineBytes += len(line); timelineBytes > maxTimelineBytes {
			violation.Timeline = append(violation.Timeline, fmt.Sprintf("(%d earlier events)", index+1))
			break
		}
		violation.Timeline = append(violation.Timeline, line)
	}
	slices.Reverse(violation.Timeline)
	return violation
}
