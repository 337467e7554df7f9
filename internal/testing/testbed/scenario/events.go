package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const maxEvents = 100_000

// Event is one occurrence of a fault.
type Event struct {
	Fault

	// Instances are the targets that were drawn.
	Instances []string
	// Start and End are offsets from the start of the load. End is at most the scenario's duration, so
	// every fault has healed when the drain begins.
	Start, End time.Duration
}

// IsActive reports whether offset lies in the event.
func (e *Event) IsActive(offset time.Duration) bool { return e.Start <= offset && offset < e.End }

// getExclusiveSpan returns the offsets between which no event of an excluded kind may occur.
func (e *Event) getExclusiveSpan() (start, end time.Duration) {
	if e.Kind == Drain {
		return e.Start, math.MaxInt64
	}
	return e.Start - e.SnapshotAge, e.End
}

func (e *Event) conflictsWith(other *Event) bool {
	start, end := e.getExclusiveSpan()
	otherStart, otherEnd := other.getExclusiveSpan()
	return (e.Kind.excludes(other.Kind) || other.Kind.excludes(e.Kind)) && start <= otherEnd && otherStart <= end
}

// ListEvents returns the events that target instance, sorted by Start.
func (p *Plan) ListEvents(instance string) (events []*Event) {
	for index, event := range p.Events {
		if slices.Contains(event.Instances, instance) {
			events = append(events, &p.Events[index])
		}
	}
	return events
}

// drawEvents expands the faults in file order. An instance that an earlier fault has stopped is not
// drawn for an overlapping one.
func (p *Plan) drawEvents(random *rand.Rand) error {
	assigned := make(map[string][]*Event)
	for _, fault := range p.Faults {
		targets := p.SelectInstances(fault.Targets)
		if fault.Count == 0 && kindRules[fault.Kind].selectsOne {
			fault.Count = 1
		}
		for start := fault.At; start < cmp.Or(fault.Until, p.Duration); start += cmp.Or(fault.Every, p.Duration) {
			if len(p.Events) >= maxEvents {
				return fmt.Errorf("%s: the faults occur more than the limit of %d times", p.Name, maxEvents)
			}
			event := p.newEvent(fault, start)
			for _, index := range random.Perm(len(targets)) {
				name := targets[index]
				if len(event.Instances) < cmp.Or(fault.Count, len(targets)) && !slices.ContainsFunc(assigned[name], event.conflictsWith) {
					event.Instances, assigned[name] = append(event.Instances, name), append(assigned[name], event)
				}
			}
			p.appendEvent(*event)
		}
	}
	p.sortEvents()
	return nil
}

func (p *Plan) sortEvents() {
	slices.SortStableFunc(p.Events, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
}

// AddExternalFault declares that something other than the testbed disturbs instances from start on.
func (p *Plan) AddExternalFault(instances []string, start, length time.Duration) {
	event := p.newEvent(Fault{Kind: External, At: start, For: length}, start)
	event.Instances = instances
	p.appendEvent(*event)
	p.sortEvents()
}

func (p *Plan) newEvent(fault Fault, start time.Duration) *Event {
	switch {
	case fault.Kind == Add:
		// The event is the instance's absence.
		return &Event{Fault: fault, End: start}
	case fault.Every == 0 && fault.Until > 0:
		return &Event{Fault: fault, Start: start, End: fault.Until}
	default:
		return &Event{Fault: fault, Start: start, End: min(start+fault.For, p.Duration)}
	}
}

func (p *Plan) appendEvent(event Event) {
	if event.Kind != RollingRestart && len(event.Instances) > 0 {
		p.Events = append(p.Events, event)
		return
	}
	for index, name := range event.Instances {
		start := event.Start + (event.End-event.Start)/time.Duration(len(event.Instances))*time.Duration(index)
		p.Events = append(p.Events, Event{Fault: event.Fault, Instances: []string{name}, Start: start, End: start})
	}
}
