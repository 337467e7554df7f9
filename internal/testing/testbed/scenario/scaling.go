package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// scaleServices adds the nodes and the events of the add_node and remove_node faults. A new node gets the next
// unused number, and the member with the highest number is removed first, unless the fault asks for the oldest.
func (p *Plan) scaleServices(random *rand.Rand) error {
	var steps []Event
	for _, fault := range p.Faults {
		if !fault.Kind.ScalesService() {
			continue
		}
		for start := range p.listStarts(&fault, random) {
			if steps = append(steps, slices.Repeat([]Event{{Fault: fault, Start: start}}, cmp.Or(fault.Count, 1))...); len(steps) > maxInstances {
				return fmt.Errorf("%s: the faults add and remove more than the limit of %d nodes", p.Name, maxInstances)
			}
		}
	}
	slices.SortStableFunc(steps, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	for _, service := range p.Services {
		if err := p.scaleService(service, steps); err != nil {
			return err
		}
	}
	return nil
}

func (p *Plan) scaleService(service Service, steps []Event) error {
	members := p.SelectNodes([]string{service.Name})
	nodeCount := len(members)
	for _, step := range steps {
		if step.Targets[0] != service.Name {
			continue
		}
		event := Event{Fault: step.Fault, End: step.Start}
		switch {
		case step.Kind == AddNode:
			event.Nodes = []string{service.getNodeName(nodeCount)}
			p.Nodes = append(p.Nodes, Node{Name: event.Nodes[0], Service: service.Name})
			members, nodeCount = append(members, event.Nodes[0]), nodeCount+1
		case len(members) <= service.GetReplicaCount():
			return fmt.Errorf("%s: remove_node at %s leaves service %q with fewer nodes than its %d replicas",
				p.Name, step.Start, service.Name, service.GetReplicaCount())
		case step.Oldest:
			event.Start, event.Nodes, members = step.Start, []string{members[0]}, members[1:]
		default:
			event.Start, event.Nodes, members = step.Start, []string{members[len(members)-1]}, members[:len(members)-1]
		}
		p.Events = append(p.Events, event)
	}
	return nil
}

// ListUnlistedNodes returns the nodes that discovery does not show at offset, because a fault has yet to add them
// or has removed them. A negative offset is before the load.
func (p *Plan) ListUnlistedNodes(offset time.Duration) (names []string) {
	for _, event := range p.Events {
		isRemoved := (event.Kind == RemoveNode || event.UnlistAfter > 0) && offset >= event.Start+event.UnlistAfter
		if event.Kind.DelaysStart() && offset < event.End || isRemoved && (event.IsPermanent() || offset < event.End) {
			names = append(names, event.Nodes...)
		}
	}
	return names
}
