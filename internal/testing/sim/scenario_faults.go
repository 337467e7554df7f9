package sim

import (
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const (
	maxClockStep = 30 * 24 * time.Hour
	// eventLimit is far above what a seed needs.
	eventLimit = 300_000
)

// faultsScenario has every fault from which a kernel recovers without an operator.
var faultsScenario = Scenario{
	Name: DefaultScenario,
	run:  runFaultsScenario,
	requiredCounters: []string{
		"fault_kill", "fault_power_loss", "fault_graceful_restart", "fault_pause", "fault_clock_step", "fault_full_disk", "fault_slow_disk",
		"fault_slow_cpu", "fault_failed_sync", "fault_connection_reset", "fault_partition", "fault_unreliable_link", "fault_replay", "fault_handler_exit",
		"fault_read_error", "fault_flipped_bit", "long_view_compared", "flipped_bit_detected", "oversized_update_refused",
		"fault_at_before_commit", "fault_at_during_sync", "fault_at_after_commit", "fault_at_after_send",
		"operation_deploy", "operation_scale_in", "operation_scale_out", "operation_drain_cancelled", "operation_service_omitted",
		"operation_shard_move_refused", "operation_drain_refused",
		"operation_drain_completed", "operation_drain_abandoned_failures", "messages_replayed_after_gc",
		"call_backlogged", "call_rebound", "call_rerouted", "call_resent", "status_resent", "stale_status_dropped",
		"lease_granted", "turn_granted", "turn_expired", "demand_resent", "cancel_resent", "caller_throttled",
		"duplicate_answered", "duplicate_refused", "key_resubmitted", "deadline_reached", "run_expired", "run_evicted", "call_evicted",
		"cancelled_locally", "cancel_before_call", "cancel_stopped_run", "cancel_after_finish", "cancel_after_disable",
		"handler_retried", "hook_failed", "abort_hook_started", "compensation_queued", "attempt_timed_out", "attempt_suspended",
		"stale_attempt_fenced", "suspect_marked", "crash_loop_ended", "batch_rolled_back", "session_replaced", "session_timed_out",
	},
}

func runFaultsScenario(s *simulation) error {
	return s.runUnderFaults(s.drawMix, scheduleRandomOperation)
}

func (s *simulation) runUnderFaults(drawMix func() workload.Mix, scheduleOperation operation) error {
	random := s.Random()
	if err := s.drawCluster(); err != nil {
		return err
	}
	s.EventLimit = eventLimit
	duration := world.DrawLogUniform(random, time.Second, 16*time.Second)
	if err := s.scheduleLoad(drawMix(), world.DrawLogUniform(random, 16, 127), duration); err != nil {
		return err
	}
	if random.IntN(16) == 0 { // A burst: as many plans again, within a few milliseconds.
		burstMix := drawMix()
		s.scheduleAction(s.drawOffset(duration), func() error { return s.scheduleLoad(burstMix, 127, 10*time.Millisecond) })
	}
	checkOperationFinished := scheduleOperation(s, duration)
	injector := s.scheduleFaults(duration)
	s.Start()
	s.Sleep(duration)

	if err := s.checkHistory(checker.Options{InProgress: true}); err != nil {
		return err
	}
	if err := s.checkSubsetLiveness(injector); err != nil {
		return err
	}
	healNodes(injector, s.nodes)
	if checkOperationFinished != nil {
		if err := s.WaitUntil(livenessTimeout, checkOperationFinished); err != nil {
			return fmt.Errorf("liveness: %w", err)
		}
	}
	return s.checkFinalState()
}

// drawMix sometimes adds what is expensive: handlers that outlast several faults, and payloads that
// need a frame of their own.
func (s *simulation) drawMix() workload.Mix {
	mix := workload.DrawMix(s.Random())
	if s.Random().IntN(4) == 0 {
		mix.HandlerMS.Median = 1000
	}
	if s.Random().IntN(32) == 0 {
		mix.RequestBytes = workload.Distribution{Median: 4 << 10, Sigma: 2, Max: 80 << 10}
		mix.ResponseBytes = mix.RequestBytes
	}
	return mix
}

// scheduleFaults injects faults at random times within duration, and at random syncs, commits and sends
// until the injector is stopped.
func (s *simulation) scheduleFaults(duration time.Duration) *cluster.Injector {
	random := s.Random()
	injector := cluster.NewInjector(s.Cluster, cluster.ListFaults(maxClockStep), duration)
	s.scheduleOversizedUpdate(duration)
	for range world.DrawLogUniform(random, 2, 15) {
		s.scheduleAction(s.drawOffset(duration), func() error {
			injector.InjectRandomFault(s.drawNode().Instance, cluster.AtRandomTime)
			return nil
		})
	}
	pointPeriod := world.DrawLogUniform(random, 32, 511)
	s.ReachPoint = func(instance *cluster.Instance, point cluster.Point) {
		if random.IntN(pointPeriod) == 0 {
			injector.InjectRandomFault(instance, point)
		}
	}
	return injector
}

// checkFinalState ends a scenario whose faults are all repaired.
func (s *simulation) checkFinalState() error {
	for _, check := range []func() error{s.checkFullLiveness, s.replayAfterGC, s.checkFullLiveness} {
		if err := check(); err != nil {
			return err
		}
	}
	for _, member := range s.nodes {
		member.Kill()
		member.Disk.LosePower()
	}
	return s.checkHistory(checker.Options{}, checkIntegrity, checkGarbageCollected)
}
