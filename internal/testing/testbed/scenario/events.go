package scenario

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const maxEvents = 100_000

// Event is one occurrence of a fault.
type Event struct {
	Fault

	// Nodes are the targets that were drawn. The JSON name is the one that the old testbed of an upgrade reads.
	Nodes []string `json:"Instances"`
	// Start and End are offsets from the start of the load. End is at most the scenario's duration, so
	// every fault has healed when the drain begins.
	Start, End time.Duration
}

// IsActive reports whether offset lies in the event.
func (e *Event) IsActive(offset time.Duration) bool { return e.Start <= offset && offset < e.End }

// IsPermanent reports whether the targets never run again.
func (e *Event) IsPermanent() bool {
	return e.Kind == Drain || e.Kind == RemoveNode || (e.Kind == Destroy || e.Kind == External) && !e.hasLength()
}

// EndsProcess reports whether the process that the targets have at Start never continues.
func (e *Event) EndsProcess() bool {
	return e.IsPermanent() || e.Kind.StopsProcess() && e.Kind != Pause && (e.Kind != BitFlip || e.Start < e.End)
}

func (f *Fault) hasLength() bool { return f.For > 0 || f.Every == 0 && f.Until > 0 }

// getExclusiveSpan returns the offsets between which no event of an excluded kind may occur.
func (e *Event) getExclusiveSpan() (start, end time.Duration) {
	if e.IsPermanent() {
		return e.Start, math.MaxInt64
	}
	return e.Start - e.SnapshotAge, e.End
}

func (e *Event) conflictsWith(other *Event) bool {
	start, end := e.getExclusiveSpan()
	otherStart, otherEnd := other.getExclusiveSpan()
	return (e.Kind.excludes(other.Kind) || other.Kind.excludes(e.Kind)) && start <= otherEnd && otherStart <= end
}

// ListEvents returns the events that target node, sorted by Start.
func (p *Plan) ListEvents(node string) (events []*Event) {
	for index, event := range p.Events {
		if slices.Contains(event.Nodes, node) {
			events = append(events, &p.Events[index])
		}
	}
	return events
}

// listStarts returns the offsets of the fault's occurrences.
func (p *Plan) listStarts(fault *Fault, random *rand.Rand) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for start := fault.At; start < cmp.Or(fault.Until, p.Duration) && yield(start); {
			start += drawDuration(cmp.Or(fault.Every, p.Duration), fault.EveryMax, random)
		}
	}
}

// drawDuration returns lowest, and leaves random unchanged, if highest is 0.
func drawDuration(lowest, highest time.Duration, random *rand.Rand) time.Duration {
	if highest == 0 {
		return lowest
	}
	return lowest + time.Duration(random.Int64N(int64(highest-lowest)+1)).Truncate(time.Millisecond)
}

// drawEvents expands the faults that scale a service, and then the others in file order. A node that is absent, or
// that an earlier fault has stopped, is not drawn for an overlapping one.
func (p *Plan) drawEvents(random *rand.Rand) error {
	if err := p.scaleServices(random); err != nil {
		return err
	}
	assigned := make(map[string][]*Event)
	for _, event := range p.Events {
		assigned[event.Nodes[0]] = append(assigned[event.Nodes[0]], &event)
	}
	for _, fault := range p.Faults {
		if err := p.validateTargets(&fault); err != nil {
			return fmt.Errorf("%s: the %s fault at %s %w", p.Name, fault.Kind, fault.At, err)
		}
		if !fault.Kind.ScalesService() {
			if err := p.drawFault(fault, assigned, random); err != nil {
				return err
			}
		}
	}
	p.sortEvents()
	return nil
}

func (p *Plan) drawFault(fault Fault, assigned map[string][]*Event, random *rand.Rand) error {
	targets := p.SelectNodes(fault.Targets)
	if fault.Count == 0 && kindRules[fault.Kind].selectsOne {
		fault.Count = 1
	}
	for start := range p.listStarts(&fault, random) {
		if len(p.Events) >= maxEvents {
			return fmt.Errorf("%s: the faults occur more than the limit of %d times", p.Name, maxEvents)
		}
		occurrence := fault
		occurrence.For = drawDuration(fault.For, fault.ForMax, random)
		event := p.newEvent(occurrence, start)
		for _, index := range random.Perm(len(targets)) {
			name := targets[index]
			if len(event.Nodes) < cmp.Or(fault.Count, len(targets)) && !slices.ContainsFunc(assigned[name], event.conflictsWith) {
				event.Nodes, assigned[name] = append(event.Nodes, name), append(assigned[name], event)
			}
		}
		p.appendEvent(*event)
	}
	return nil
}

// validateTargets checks what depends on the replica counts, which a flag can change after the file is read.
func (p *Plan) validateTargets(fault *Fault) error {
	for _, service := range p.ListTargetServices(fault) {
		switch {
		case kindRules[fault.Kind].needsReplicas && !service.IsReplicated():
			return fmt.Errorf("needs replicas, but service %q has one copy; use empty_disk or old_snapshot", service.Name)
		case !service.HasMovableInstances() && fault.Kind == Destroy && !fault.hasLength():
			return fmt.Errorf(`needs "for", since no other node can run an instance of service %q; set "nodes" or "failover"`, service.Name)
		case !service.HasMovableInstances() && (kindRules[fault.Kind].needsOpenNode || fault.WhenReady):
			return fmt.Errorf(`needs nodes that call OpenNode, for which service %q needs "nodes", or "failover" and replicas`, service.Name)
		case fault.UnlistAfter != 0 && service.Nodes == 0:
			return fmt.Errorf(`has unlist_after, for which service %q needs "nodes"`, service.Name)
		case !service.HasMovableInstances() && fault.SchemaVersion != 0:
			return fmt.Errorf(`has a schema_version, for which service %q needs "nodes", or "failover" and replicas`, service.Name)
		case service.HasMovableInstances() && (fault.Kind.ReplacesDatabase() || fault.Kind == Add || fault.Kind == Drain):
			return fmt.Errorf(`needs nodes that run only their own instance, but service %q sets "nodes" or "failover"`, service.Name)
		case service.HasMovableInstances() && fault.Kind == Clone && !service.IsReplicated():
			return fmt.Errorf(`needs replicas, since service %q sets "nodes"`, service.Name)
		}
	}
	return nil
}

// ListTargetServices returns the services of the nodes that fault can target.
func (p *Plan) ListTargetServices(fault *Fault) []Service {
	isTarget := make(map[string]bool)
	for _, node := range p.Nodes {
		isTarget[node.Service] = isTarget[node.Service] || node.Matches(fault.Targets)
	}
	return slices.DeleteFunc(slices.Clone(p.Services), func(service Service) bool { return !isTarget[service.Name] })
}

func (p *Plan) sortEvents() {
	slices.SortStableFunc(p.Events, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
}

// AddExternalFault declares that something other than the testbed disturbs nodes from start on. With a length of 0, it destroys them.
func (p *Plan) AddExternalFault(nodes []string, start, length time.Duration) {
	event := p.newEvent(Fault{Kind: External, At: start, For: length}, start)
	event.Nodes = nodes
	p.appendEvent(*event)
	p.sortEvents()
}

func (p *Plan) newEvent(fault Fault, start time.Duration) *Event {
	switch {
	case fault.Kind.DelaysStart():
		// The event is the node's absence.
		return &Event{Fault: fault, End: start}
	case fault.Every == 0 && fault.Until > 0:
		return &Event{Fault: fault, Start: start, End: fault.Until}
	default:
		return &Event{Fault: fault, Start: start, End: min(start+fault.For, p.Duration)}
	}
}

func (p *Plan) appendEvent(event Event) {
	if (!event.Kind.RestartsInTurn() || event.WaitsForReadiness()) && len(event.Nodes) > 0 {
		p.Events = append(p.Events, event)
		return
	}
	for index, name := range event.Nodes {
		start := event.Start + (event.End-event.Start)/time.Duration(len(event.Nodes))*time.Duration(index)
		p.Events = append(p.Events, Event{Fault: event.Fault, Nodes: []string{name}, Start: start, End: start})
	}
}
