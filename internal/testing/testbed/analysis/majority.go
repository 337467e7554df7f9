package analysis

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
)

// majorities tells when a majority of an instance's nodes was running and connected. It uses the supervisor's
// record of processes and files, and nothing that a kernel reports.
type majorities struct {
	plan *scenario.Plan
	// uptimes holds, by node, the time in which it had a process that was not paused.
	uptimes map[string]spanSet
	// copies holds, by instance and node, the time in which the node had a database of the instance.
	copies map[string]map[string]spanSet
	// settled caches the results of getSettledTime.
	settled map[string]spanSet
	// isMultiHost says that the disks are unknown, and that calls are seen from their callers only.
	isMultiHost bool
}

func newMajorities(manifest *instance.Manifest, ledger *supervisor.Ledger, start time.Time) *majorities {
	m := &majorities{
		plan: &manifest.Plan, uptimes: make(map[string]spanSet), copies: make(map[string]map[string]spanSet), settled: make(map[string]spanSet),
		isMultiHost: manifest.HostCount > 1,
	}
	for _, record := range ledger.Copies {
		if m.copies[record.Instance] == nil {
			m.copies[record.Instance] = make(map[string]spanSet)
		}
		nodes := m.copies[record.Instance]
		nodes[record.Node] = joinSpans(append(nodes[record.Node], convertPeriod(record.From, record.To, start))...)
	}
	lifetimes := make(map[string][]span)
	for _, record := range ledger.Processes {
		lifetimes[record.Node] = append(lifetimes[record.Node], convertPeriod(record.LaunchedAt, record.ExitedAt, start))
	}
	for _, node := range manifest.Nodes {
		// The ledger has the exact times, but only those of this host.
		isRecorded := manifest.HostCount == 1 && len(lifetimes[node.Name]) > 0
		if !isRecorded {
			lifetimes[node.Name] = []span{always}
		}
		var downtimes []span
		for _, event := range manifest.ListEvents(node.Name) {
			if event.Kind == scenario.Pause || event.Kind == scenario.External || event.Kind.StopsProcess() && !isRecorded {
				// A process that is restarted at once is down too.
				downtimes = append(downtimes, span{event.Start, max(getEventSpan(event).end, event.Start+time.Millisecond)})
			}
		}
		m.uptimes[node.Name] = joinSpans(lifetimes[node.Name]...).subtractSpans(downtimes...)
	}
	for _, service := range manifest.Services {
		if m.isMultiHost && service.Nodes == 0 && service.IsReplicated() {
			m.addPlannedCopies(service)
		}
	}
	return m
}

// addPlannedCopies takes the copies of the instances of service from the library's placement. Once a placed node has been down for
// so long that its copy may have been replaced, every node of the service counts.
func (m *majorities) addPlannedCopies(service scenario.Service) {
	limits, nodes := base.NewDefaultLimits().Replication, m.plan.SelectNodes([]string{service.Name})
	for name, placed := range m.plan.ListPlacedNodes(service) {
		replacedAt := never
		m.copies[name] = make(map[string]spanSet)
		for _, node := range placed {
			for _, event := range m.plan.ListEvents(node) {
				timeout := limits.CrashReplacementTimeout
				if event.Kind == scenario.External || event.Kind == scenario.Outage {
					timeout = limits.ReplacementTimeout
				}
				if downtime := getEventSpan(event); event.Kind != scenario.Network && downtime.end-downtime.start > timeout {
					replacedAt = min(replacedAt, downtime.start+timeout)
				}
			}
		}
		for _, node := range nodes {
			if slices.Contains(placed, node) {
				m.copies[name][node] = spanSet{always}
			} else if replacedAt != never {
				m.copies[name][node] = spanSet{{replacedAt, never}}
			}
		}
	}
}

// convertPeriod takes a zero to for a period without an end.
func convertPeriod(from, to, start time.Time) span {
	if to.IsZero() {
		return span{from.Sub(start), never}
	}
	return span{from.Sub(start), to.Sub(start)}
}

func getEventSpan(event *scenario.Event) span {
	if event.IsPermanent() {
		return span{event.Start, never}
	}
	return span{event.Start, event.End}
}

// getSettledTime returns the time in which the instance called name is expected to commit. An unknown instance, such
// as the callee of a call that was never bound, always is.
func (m *majorities) getSettledTime(name string) spanSet {
	settled, isCached := m.settled[name]
	if !isCached {
		settled = spanSet{always}
		if index := slices.IndexFunc(m.plan.Instances, func(planned scenario.Instance) bool { return planned.Name == name }); index >= 0 {
			settled = m.findMajorityTime(m.plan.Instances[index], recoveryAllowance)
		}
		m.settled[name] = settled
	}
	return settled
}

// findMajorityTime returns the time in which a majority of the nodes of planned has been running and connected for
// minAge. An instance that cannot move also needs its own node.
func (m *majorities) findMajorityTime(planned scenario.Instance, minAge time.Duration) spanSet {
	service := m.plan.GetService(planned.Service)
	if !service.IsReplicated() && !service.HasMovableInstances() {
		return m.uptimes[planned.Name].delayStarts(minAge)
	}
	nodes := m.plan.SelectNodes([]string{service.Name})
	// Each partition has two sides: its targets, which reach each other, and the nodes that no partition cuts off.
	partitions := slices.DeleteFunc(slices.Clone(m.plan.Events), func(event scenario.Event) bool {
		return event.Kind != scenario.Partition || !slices.ContainsFunc(nodes, func(node string) bool {
			return !slices.Contains(event.Nodes, node) && scenario.Node{Name: node, Service: service.Name}.Matches(event.Peers)
		})
	})
	sides := make([][]span, len(partitions)+1)
	for _, node := range nodes {
		uptime := m.uptimes[node]
		connected := uptime
		for index, partition := range partitions {
			if cut := getEventSpan(&partition); slices.Contains(partition.Nodes, node) {
				connected = connected.subtractSpans(cut)
				sides[index] = append(sides[index], m.limitToCopy(uptime.delayStarts(minAge), planned.Name, node).intersectWith(spanSet{cut})...)
			}
		}
		sides[len(partitions)] = append(sides[len(partitions)], m.limitToCopy(connected.delayStarts(minAge), planned.Name, node)...)
	}
	if m.isMultiHost { // The callers on the other hosts cannot reach a majority among the targets of a partition.
		sides = sides[len(partitions):]
	}
	var total spanSet
	for _, side := range sides {
		total = joinSpans(append(total, findOverlaps(service.GetReplicaCount()/2+1, side...)...)...)
	}
	if !service.HasMovableInstances() {
		return total.intersectWith(m.uptimes[planned.Name].delayStarts(minAge))
	}
	return total
}

// limitToCopy returns the part of uptime in which node had a copy of the instance called name. Where the disks are unknown,
// every node of the service counts, which expects more of the instance and never less.
func (m *majorities) limitToCopy(uptime spanSet, name, node string) spanSet {
	if copies, isKnown := m.copies[name]; isKnown {
		return uptime.intersectWith(copies[node])
	}
	return uptime
}
