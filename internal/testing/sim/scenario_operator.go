package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const maxNodeCount = 7

// operatorScenario runs the routine work of operators and of Kubernetes on a service of 2 to 7 nodes. They act on what the library
// reports, never call ForceInstance, and a commitMonitor checks G10 and G11 throughout.
var operatorScenario = Scenario{
	Name:              "operator",
	run:               func(s *simulation) error { return s.runProcedures(procedures) },
	coverageSeedCount: 500,
	requiredCounters: append(listProcedureCounters(procedures),
		"operator_init", "operator_backup", "operator_long_view", "operator_crash", "operator_partial_dns", "operator_stale_dns",
		"operator_late_reload", "operator_two_addresses", "operator_two_nodes", "operator_announced_restart", "operator_new_address",
		"canary_stalled_instance", "disk_copies_checked"),
}

// procedure is one task of an operator, or one fault. It starts on a service that has all its copies.
type procedure struct {
	name         string
	isApplicable func(*orchestrator) bool
	run          func(*orchestrator) error
	// toleratesCrash lets a process crash while the procedure runs.
	toleratesCrash bool
}

var procedures = []procedure{
	{"scale_out", (*orchestrator).canScaleOut, (*orchestrator).scaleOut, true},
	{"scale_in", (*orchestrator).canScaleIn, (*orchestrator).scaleIn, true},
	{"replace_node_pool", (*orchestrator).canReplaceNodePool, (*orchestrator).replaceNodePool, false},
	{"replace_in_turn", nil, (*orchestrator).replaceNodesInTurn, true},
	{"restart_in_turn", nil, (*orchestrator).restartNodesInTurn, true},
	{"restart_all", nil, (*orchestrator).restartAllNodes, false},
	{"remove_dead_node", (*orchestrator).canRemoveDeadNode, (*orchestrator).removeDeadNode, true},
	{"scale_below_replicas", (*orchestrator).canScaleBelowReplicas, (*orchestrator).scaleBelowReplicas, false},
	{"change_replicas", (*orchestrator).hasFiveNodes, (*orchestrator).changeReplicaCount, true},
	{"power_loss", nil, (*orchestrator).cutPower, true},
	{"canary", nil, (*orchestrator).rollBackCanary, false},
	{"crash_loop", nil, (*orchestrator).runCrashLoop, false},
	{"scale_out_in_crash_loop", (*orchestrator).canScaleOutInCrashLoop, (*orchestrator).scaleOutInCrashLoop, false},
	{"broken_link", nil, (*orchestrator).breakNodeLink, true},
	{"broken_caller_link", nil, (*orchestrator).breakCallerLink, false},
	{"lost_disk", nil, (*orchestrator).loseDisk, true},
	{"lost_disk_in_partition", (*orchestrator).hasThreeNodes, (*orchestrator).loseDiskInPartition, false},
}

func listProcedureCounters(candidates []procedure) (names []string) {
	for _, listed := range candidates {
		names = append(names, "procedure_"+listed.name)
	}
	return names
}

func (s *simulation) runProcedures(candidates []procedure) error {
	_, err := s.runRandomProcedures(candidates)
	return err
}

// runRandomProcedures runs one to three of candidates on a random service, and checks the final state.
func (s *simulation) runRandomProcedures(candidates []procedure) (*orchestrator, error) {
	random := s.Random()
	trucks, nodeCount := callkernel.Service{Name: "trucks"}, world.DrawElement(random, 2, 3, 3, 3, 3, 4, 4, 5, 6, maxNodeCount)
	if form := random.IntN(6); form > 0 {
		trucks.Instances, trucks.Keyed = world.DrawElement(random, 1, 1, 2, 2, 3, 4), true
		if form > 2 {
			trucks.DNS, nodeCount = "trucks:7000", max(nodeCount, 3)
		}
	} else {
		nodeCount = min(nodeCount, 4)
	}
	if nodeCount >= 5 && random.IntN(4) == 0 {
		trucks.Replicas = 5
	}
	s.WakeDelay = s.drawLatency(time.Microsecond, 200*time.Microsecond)
	s.Network.Latency = world.Latency{Typical: world.DrawLogUniform(random, 50*time.Microsecond, 5*time.Millisecond)}
	// A slow snapshot stands for a large database.
	s.limits.Replication.SnapshotBytesPerSecond = world.DrawElement(random, 128<<10, s.limits.Replication.SnapshotBytesPerSecond)
	s.limits.Replication.RotationBytes = world.DrawElement(random, 64<<10, 256<<10)
	o, err := startOrchestrator(s, trucks, nodeCount, trucks.DNS != "" && random.IntN(4) == 0)
	if err != nil {
		return nil, err
	}
	o.changesAddresses = trucks.DNS != "" && random.IntN(2) == 0
	for range world.DrawElement(random, 1, 2, 2, 3) {
		applicable := slices.DeleteFunc(slices.Clone(candidates), func(p procedure) bool { return p.isApplicable != nil && !p.isApplicable(o) })
		selected := world.DrawElement(random, applicable...)
		if err := o.runProcedure(selected); err != nil {
			return nil, fmt.Errorf("%s: %w", selected.name, err)
		}
	}
	return o, o.checkFinalState()
}

func (o *orchestrator) runProcedure(selected procedure) error {
	const duration = 8 * time.Second
	o.Tracef(world.TopicFault, "all", "procedure %s", selected.name)
	o.Counters["procedure_"+selected.name]++
	o.procedureName = selected.name
	if err := o.scheduleCalls(duration); err != nil {
		return err
	}
	o.scheduleDisturbances(duration, selected.toleratesCrash)
	o.Sleep(o.drawOffset(duration / 4))
	if err := selected.run(o); err != nil {
		return err
	}
	return o.waitForAllCopies()
}

// scheduleCalls adds a light load. Each procedure submits the same idempotency keys again.
func (o *orchestrator) scheduleCalls(duration time.Duration) error {
	mix := workload.DrawMix(o.Random())
	mix.Exit = 0
	generator, err := workload.NewGenerator(mix, o.services, o.Random().Uint64())
	if err != nil {
		return err
	}
	for range 4 {
		o.scheduleAction(o.drawOffset(duration), func() error {
			o.startPlan(generator.NextPlan())
			return nil
		})
	}
	if o.trucks.Instances > 0 {
		o.scheduleSubmissions(2, duration)
	}
	o.loadEndsAt = max(o.loadEndsAt, o.Elapsed()+duration*3/2)
	return nil
}

func (o *orchestrator) checkFinalState() error {
	o.Sleep(max(o.loadEndsAt-o.Elapsed(), 0))
	if err := o.monitor.stop(); err != nil {
		return err
	}
	err := o.waitUntilSettled(func() error {
		if o.submissions.activeCount > 0 {
			return errors.New("a submission has not returned")
		}
		return o.checkIdle()
	})
	return cmp.Or(err, o.checkFinalHistory())
}
