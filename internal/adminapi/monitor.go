package adminapi

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

var errNoResponse = base.Errorf(CodeUnreachable, "no response yet")

// Status is the state of a deployment.
type Status struct {
	Instances  []InstanceStatus   `json:"instances"`
	Nodes      []NodeStatus       `json:"nodes"`
	Schedules  []Schedule         `json:"schedules"`
	Pauses     PauseList          `json:"pauses,omitzero"`
	RateLimits []ServiceRateLimit `json:"rate_limits,omitzero"`
	Problem    string             `json:"problem,omitzero"`
}

// ListFailures returns the instances that have given no answer.
func (s Status) ListFailures() (failures []Failure) {
	for _, instance := range s.Instances {
		if instance.Error != nil {
			failures = append(failures, Failure{instance.Instance, instance.Error})
		}
	}
	return failures
}

// InstanceStatus is one instance's summary, with the state of its replicas.
type InstanceStatus struct {
	Reply[Summary]

	Service string `json:"service,omitzero"`
	// Age is set if the instance is late with its answer, and Result is from that long ago.
	Age time.Duration `json:"age_ns,omitzero"`
	// Replica is the first of GroupReplicas. It is known also while no node runs the instance.
	Replica *Replica `json:"replica,omitzero"`
}

// Schedule is a service's schedule as the instance that fires it reports it, or else as another does.
type Schedule struct {
	base.ScheduleStats

	Service string `json:"service"`
}

func listSchedules(instances []InstanceStatus) []Schedule {
	schedules := map[string]Schedule{}
	for _, instance := range instances {
		for _, stats := range instance.Result.Schedules {
			key := instance.Service + " " + stats.Name
			if stats.IsOnEveryInstance {
				key += " " + stats.Owner
			}
			if !schedules[key].IsFiring {
				schedules[key] = Schedule{stats, instance.Service}
			}
		}
	}
	sorted := []Schedule{}
	for _, key := range slices.Sorted(maps.Keys(schedules)) {
		sorted = append(sorted, schedules[key])
	}
	return sorted
}

// Monitor gathers the Status of a deployment, and remembers each answer so that it need not wait for a late one.
type Monitor struct {
	// MaxWait, if not 0, is how long after a request its answer is late.
	MaxWait time.Duration

	summaries cache[string, poller[Summary]]
	nodeLists cache[string, poller[[]Node]]
	nodeStats cache[[2]string, poller[base.NodeStats]]
}

// GetStatus asks all instances and nodes concurrently.
func (m *Monitor) GetStatus(ctx context.Context, deployment Deployment) Status {
	status := Status{Problem: deployment.Problem}
	var group sync.WaitGroup
	group.Go(func() { status.Nodes = m.ListNodes(ctx, deployment.Services...) })
	status.Instances = mapConcurrently(deployment.Instances, func(target Target) InstanceStatus {
		summary, age, err := pollTarget(ctx, m, m.summaries.getValue(target.Name), target.getCheckedSummary)
		target.addLayoutProblem(&summary)
		return InstanceStatus{Reply: Reply[Summary]{target.Name, summary, convertError(err)}, Service: target.Service, Age: age}
	})
	group.Wait()
	status.Schedules, status.Pauses = listSchedules(status.Instances), listPauses(status.Instances)
	status.RateLimits = listRateLimits(status.Instances)
	groups := GroupReplicas(status.Nodes)
	for index := range status.Instances {
		if replicas := groups[status.Instances[index].Instance]; len(replicas) > 0 {
			status.Instances[index].Replica = &replicas[0]
		}
	}
	if deployment.IsOneNode {
		status.Instances = append(status.Instances, listWaitingInstances(status)...)
	}
	return status
}

// addLayoutProblem reports that the operator's directory contradicts the lock of the instance's service.
func (t Target) addLayoutProblem(summary *Summary) {
	if t.Directory == nil {
		return
	}
	if err := t.Directory.CheckLayout(t.Service); err != nil && !slices.Contains(summary.Problems, convertError(err).Message) {
		summary.Problems = append(slices.Clip(summary.Problems), convertError(err).Message)
	}
}

// ListNodes asks each node of services for its replicas.
func (m *Monitor) ListNodes(ctx context.Context, services ...Service) []NodeStatus {
	return append([]NodeStatus{}, slices.Concat(mapConcurrently(services, func(service Service) []NodeStatus {
		nodes, _, err := pollTarget(ctx, m, m.nodeLists.getValue(service.Name), service.ListNodes)
		if err != nil {
			return []NodeStatus{{Service: service.Name, Error: convertError(err)}}
		}
		return mapConcurrently(nodes, func(node Node) NodeStatus {
			stats, age, err := pollTarget(ctx, m, m.nodeStats.getValue([2]string{node.Name, node.Address}), node.Controller.GetNodeStats)
			status := newNodeStatus(service.Name, node, stats, err)
			status.Age = age
			return status
		})
	})...)...)
}

// pollTarget returns the previous outcome, and the age of its result, if the target is late.
func pollTarget[Result any](
	ctx context.Context, m *Monitor, target *poller[Result], fetch func(context.Context) (Result, error),
) (result Result, age time.Duration, _ error) {
	limits := pollLimits{maxWait: m.MaxWait, skipsLateTarget: m.MaxWait != 0}
	if m.MaxWait == 0 {
		limits.maxWait = fetchTimeout
	}
	switch latest := target.getSample(ctx, limits, fetch); {
	case latest.time.IsZero():
		return result, 0, errNoResponse
	case latest.isStale && latest.err == nil:
		return latest.result, time.Since(latest.time), nil
	default:
		return latest.result, 0, latest.err
	}
}
