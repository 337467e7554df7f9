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
	lineage lineage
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
	lossScope
	hasSteppedClock bool
	hasViolation    bool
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
	e.indexEvents(key, events)
	e.lossScope, e.hasViolation = e.computeLossScope(e.options.Losses), false
	e.hasSteppedClock = slices.ContainsFunc(e.options.SteppedClocks, e.involvesInstance)
	// A run that an undetected rollback repeats makes its descendants again, on any instance.
	if key.kind == subjectToken && e.lineage.hasRepeatedAncestor(events[0].CallID) {
		e.isAffectedByLoss, e.isLossUndetected = true, true
	}
}

func (g *group) indexEvents(key subject, events []Event) {
	g.subject, g.events, g.childRows = key, events, g.childRows[:0]
	for kind := range g.byKind {
		g.byKind[kind] = g.byKind[kind][:0]
	}
	for index := range events {
		if event := &events[index]; key.kind == subjectCall && event.CallID != key.id {
			g.childRows = append(g.childRows, event)
		} else {
			g.byKind[event.Kind] = append(g.byKind[event.Kind], event)
		}
	}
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
	// The history includes the lost rows, and no rollback changes the owner of a key.
	if e.isLossUndetected && property != G7 && property != Routing {
		if isFirst && e.subject.kind != subjectOrderingKey {
			e.summary.WithinLimit++
			e.summary.DuplicatesWithinLimit += int64(max(e.countKeptRows(KindEffectRow)-1, 0))
		}
		if isFirst && e.subject.kind == subjectToken {
			e.summary.RepeatedChildrenWithinLimit++
		}
		return
	}
	if property == G7 {
		e.summary.LostCommits++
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

func (e *evaluator) describeGroup(property Property, message string) Violation {
	violation := Violation{Property: property, Message: message}
	if e.subject.kind == subjectCall {
		violation.CallID = e.subject.id
	}
	events := slices.Clone(e.events)
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	remainingBytes := maxTimelineBytes
	if e.options.Hosts != nil {
		remainingBytes = maxRemoteTimelineBytes
	}
	for index := len(events) - 1; index >= 0; index-- {
		if events[index].CallID == violation.CallID {
			events[index].CallID, events[index].Token = base.CallID{}, 0
		}
		line := events[index].String()
		if remainingBytes -= len(line); remainingBytes < 0 {
			violation.Timeline = append(violation.Timeline, fmt.Sprintf("(%d earlier events)", index+1))
			break
		}
		violation.Timeline = append(violation.Timeline, line)
	}
	slices.Reverse(violation.Timeline)
	return violation
}
