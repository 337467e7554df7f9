package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// livenessTimeout is the virtual time in which healed instances must finish their work.
const livenessTimeout = 30 * time.Minute

// healNodes repairs the faults of nodes. All other faults stay.
func healNodes(injector *cluster.Injector, nodes []*node) {
	injector.Stop()
	for _, healed := range nodes {
		healed.Tracef("heal")
		injector.RepairInstance(healed.Instance)
		healed.Clock.UndoBackwardSteps()
	}
}

// healedSubset is a set of nodes without faults among nodes whose faults never end.
type healedSubset struct {
	simulation *simulation
	nodes      []*node
	// probes are calls that were made after the healing, to services that the subset can serve.
	probes []callkernel.CallID
}

// checkSubsetLiveness heals a random subset of the nodes and requires the calls within it to finish.
// Healing everything at once would hide a call that waits for an instance that it does not need.
func (s *simulation) checkSubsetLiveness(injector *cluster.Injector) error {
	subset := &healedSubset{simulation: s}
	for _, candidate := range s.nodes {
		if !candidate.isLeaving && s.Random().IntN(4) > 0 {
			subset.nodes = append(subset.nodes, candidate)
		} else {
			injector.InjectRandomFault(candidate.Instance, cluster.AtRandomTime)
		}
	}
	healNodes(injector, subset.nodes)
	subset.startProbes()
	if err := s.WaitUntil(livenessTimeout, subset.checkCallsFinished); err != nil {
		return fmt.Errorf("liveness: %s after a subset was healed: %w", livenessTimeout, err)
	}
	return nil
}

func (h *healedSubset) startProbes() {
	// A new database may lack its witnesses, and then neither binds nor accepts calls.
	active := slices.DeleteFunc(slices.Clone(h.nodes), func(member *node) bool {
		stats, err := member.GetStats()
		return err != nil || stats.Mode != callkernel.ModeActive
	})
	for _, caller := range active {
		service := active[h.simulation.Random().IntN(len(active))].Service
		plan := workload.Plan{Call: workload.Call{Service: service}, Token: h.simulation.Random().Uint64(), Observation: workload.ObserveNothing}
		caller.startPlan(plan, func(outcome workload.Outcome) { h.probes = append(h.probes, outcome.CallID) })
	}
	h.simulation.Sleep(100 * time.Millisecond) // The probes commit meanwhile.
}

func (h *healedSubset) findNode(name string) *node {
	if index := slices.IndexFunc(h.nodes, func(member *node) bool { return member.Name == name }); index >= 0 {
		return h.nodes[index]
	}
	return nil
}

// forceConfirmations does what "callkernel status" advises for an instance that waits for a peer outside the subset. Only a
// single copy after a power loss may do that.
func (h *healedSubset) forceConfirmations() {
	for _, member := range h.nodes {
		if member.Disk.PowerLossCount == 0 {
			continue
		}
		if stats, err := member.GetStats(); err == nil && stats.Mode == callkernel.ModeUnconfirmed && len(h.nodes) < len(h.simulation.nodes) {
			member.forceConfirmation()
		}
	}
}

func (h *healedSubset) checkCallsFinished() error {
	h.forceConfirmations()
	history := h.simulation.history
	isExempt := map[callkernel.CallID]bool{}
	for index := range history {
		event := &history[index]
		isExempt[event.Parent] = true // Its child may need any instance.
		if event.Kind == checker.KindStatus && event.State.IsFinal() {
			isExempt[event.CallID] = true
		}
	}
	for index := range history {
		if event := &history[index]; event.Kind == checker.KindCommitted && !isExempt[event.CallID] {
			if err := h.checkCallFinished(event.Instance, event.CallID); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *healedSubset) checkCallFinished(callerName string, id callkernel.CallID) error {
	caller := h.findNode(callerName)
	if caller == nil {
		return nil
	}
	if err := caller.CheckServing(); err != nil {
		return err
	}
	process := caller.Process                                                               // It can exit during GetStats.
	if stats, err := caller.GetStats(); err != nil || stats.Mode != callkernel.ModeActive { // GetStatus would wait.
		return errors.Join(err, fmt.Errorf("%s is %s", callerName, stats.Mode))
	}
	status, err := process.Kernel.GetStatus(process.Context(), id)
	// Any other unbound call can wait for an outside instance through its routing or ordering key.
	isWithinSubset := h.findNode(status.Instance) != nil || status.Instance == "" && slices.Contains(h.probes, id)
	switch {
	case errors.Is(err, callkernel.ErrExpired):
		return nil
	case err != nil:
		return fmt.Errorf("status of call %s: %w", id, err)
	case status.State.IsFinal() || !isWithinSubset:
		return nil
	case errors.Is(status.Err, callkernel.ErrBacklogFull):
		return nil // The handler retries a child call to an outside service.
	default:
		return fmt.Errorf("call %s from %s to %q is still %s", id, callerName, status.Instance, status.State)
	}
}

// checkFullLiveness requires all work to end. Every fault must have been repaired.
func (s *simulation) checkFullLiveness() error {
	if err := s.WaitUntil(livenessTimeout, func() error {
		err := s.CheckIdle()
		for _, member := range s.nodes {
			if err == nil && member.IsEnabled() {
				err = member.checkClientsReturned()
			}
		}
		return err
	}); err != nil {
		// The checker names an unfinished call, whose timeline usually shows the cause.
		return errors.Join(fmt.Errorf("liveness: %s after everything was healed: %w", livenessTimeout, err), s.checkHistory(checker.Options{}))
	}
	return nil
}
