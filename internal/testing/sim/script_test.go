package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// script is a simulation of two instances with the production limits, whose steps a test dictates.
// The seed still selects the interleaving.
type script struct {
	*simulation
	t              *testing.T
	caller, callee *node
}

// runScript runs steps on a few seeds. Each run ends with the checks of the default scenario.
func runScript(t *testing.T, steps func(s *script)) {
	seedCount := uint64(3)
	if testing.Short() {
		seedCount = 1
	}
	for seed := range seedCount {
		runScriptSeed(t, seed, steps)
	}
}

func runScriptSeed(t *testing.T, seed uint64, steps func(s *script)) {
	scenario := Scenario{run: func(s *simulation) error {
		s.addService(workload.Target{Service: "booking", Weight: 1})
		s.addService(workload.Target{Service: "payments", Weight: 1})
		scripted := &script{simulation: s, t: t, caller: s.addNode("booking"), callee: s.addNode("payments")}
		s.Start()
		s.Sleep(5 * time.Second)
		steps(scripted)
		return s.checkFinalState()
	}}
	require.Empty(t, scenario.runOnce(seed, nil).Failure, "seed %d", seed)
}

func newShortPlan(behavior workload.Behavior) workload.Plan {
	return workload.Plan{Call: workload.Call{Service: "payments", Behavior: behavior}}
}

func newLongPlan(behavior workload.Behavior) workload.Plan {
	return workload.Plan{Call: workload.Call{Service: "payments", Method: workload.MethodLong, Behavior: behavior}}
}

var shortPlan = newShortPlan(workload.Behavior{})

// startPlan performs plan at the caller without waiting.
func (s *script) startPlan(plan workload.Plan) {
	plan.Token, plan.Observation = s.Random().Uint64(), workload.ObserveRevisions
	s.caller.startPlan(plan, nil)
}

// commitCall returns once the caller has committed the call of plan.
func (s *script) commitCall(plan workload.Plan) callkernel.CallID {
	plan.Token, plan.Observation = s.Random().Uint64(), workload.ObserveNothing
	outcome := s.caller.app.Perform(s.caller.Process.Context(), plan)
	require.NoError(s.t, outcome.Err)
	return outcome.CallID
}

func (s *script) startCancel(id callkernel.CallID) {
	process, app := s.caller.Process, s.caller.app
	process.Go(func() { require.NoError(s.t, app.CancelCall(process.Context(), id)) })
}

// requireStateAfter lets delay pass, and returns the status of a call that must then be in state expected.
func (s *script) requireStateAfter(delay time.Duration, id callkernel.CallID, expected callkernel.State) callkernel.Status {
	s.t.Helper()
	s.Sleep(delay)
	require.NoError(s.t, s.caller.CheckServing())
	status, err := s.caller.Process.Kernel.GetStatus(s.caller.Process.Context(), id)
	require.NoError(s.t, err)
	require.Equal(s.t, expected.String(), status.State.String(), "error: %v", status.Err)
	return status
}

// waitUntilServing returns once all instances have restarted.
func (s *script) waitUntilServing() {
	for _, member := range s.nodes {
		require.NoError(s.t, s.WaitUntil(time.Minute, member.CheckServing))
	}
}

// addPeer adds and starts an instance of service, which every directory lists at once.
func (s *script) addPeer(service string) *node {
	added := s.addNode(service)
	s.rollOutDirectory(append(s.Directory(), added.Entry), time.Millisecond)
	added.Start()
	s.Sleep(5 * time.Second)
	return added
}

func setOutboundFaults(sender *node, faults netfault.Faults) {
	sender.MessageFaults.SetFaults(netfault.AllPeers, netfault.Outbound, faults)
}
