package protocol

// event indexes a counter of Stats.Events. An event inside a transaction that is rolled back and
// run again counts twice.
type event int

const (
	eventCallSent event = iota
	eventCallResent
	eventCallReceived
	eventCallBacklogged
	eventCallRerouted
	eventCallRebound
	eventCallRedriven
	eventStepsReused
	eventCallInDoubt
	eventLateResultApplied
	eventLeaseGranted
	eventTurnGranted
	eventTurnExpired
	eventDemandResent
	eventCallerThrottled
	eventCancelResent
	eventProbeSent
	eventStatusResent
	eventStaleStatusDropped
	eventResultDeferred
	eventMarkInherited
	eventUnconfirmedRead
	eventDuplicateAnswered
	eventDuplicateRefused
	eventCancelledLocally
	eventCancelBeforeCall
	eventCancelStoppedRun
	eventCancelAfterFinish
	eventCancelAfterDisable
	eventDeadlineReached
	eventKeyResubmitted
	eventSignalSent
	eventSignalResent
	eventSignalReceived
	eventSignalConsumed
	eventWaitTimedOut
	eventTickFired
	eventTickMissed
	eventTickOverlapped
	eventOrderingCycleBroken
	eventDrainDependencyBound
	eventHandlerRetried
	eventHookFailed
	eventAbortHookStarted
	eventCompensationQueued
	eventAttemptTimedOut
	eventWaitingAttemptEnded
	eventRunSuspended
	eventRunEvicted
	eventCallEvicted
	eventRunExpired
	eventCompensationFailed
	eventStaleAttemptFenced
	eventCrashMarkerWritten
	eventCrashLoopEnded
	eventBatchRolledBack
	eventDialStarted
	eventSessionEstablished
	eventSessionReplaced
	eventSessionTimedOut
	eventCount
)

var eventNames = [eventCount]string{
	eventCallSent:             "call_sent",
	eventCallResent:           "call_resent",
	eventCallReceived:         "call_received",
	eventCallBacklogged:       "call_backlogged",
	eventCallRerouted:         "call_rerouted",
	eventCallRebound:          "call_rebound",
	eventCallRedriven:         "call_redriven",
	eventStepsReused:          "steps_taken_over",
	eventCallInDoubt:          "call_in_doubt",
	eventLateResultApplied:    "late_result_applied",
	eventLeaseGranted:         "lease_granted",
	eventTurnGranted:          "turn_granted",
	eventTurnExpired:          "turn_expired",
	eventDemandResent:         "demand_resent",
	eventCallerThrottled:      "caller_throttled",
	eventCancelResent:         "cancel_resent",
	eventProbeSent:            "probe_sent",
	eventStatusResent:         "status_resent",
	eventStaleStatusDropped:   "stale_status_dropped",
	eventResultDeferred:       "result_deferred",
	eventMarkInherited:        "unconfirmed_call_inherited",
	eventUnconfirmedRead:      "unconfirmed_call_read",
	eventDuplicateAnswered:    "duplicate_answered",
	eventDuplicateRefused:     "duplicate_refused",
	eventCancelledLocally:     "cancelled_locally",
	eventCancelBeforeCall:     "cancel_before_call",
	eventCancelStoppedRun:     "cancel_stopped_run",
	eventCancelAfterFinish:    "cancel_after_finish",
	eventCancelAfterDisable:   "cancel_after_disable",
	eventDeadlineReached:      "deadline_reached",
	eventKeyResubmitted:       "key_resubmitted",
	eventSignalSent:           "signal_sent",
	eventSignalResent:         "signal_resent",
	eventSignalReceived:       "signal_received",
	eventSignalConsumed:       "signal_consumed",
	eventWaitTimedOut:         "wait_timed_out",
	eventTickFired:            "tick_fired",
	eventTickMissed:           "tick_missed",
	eventTickOverlapped:       "tick_overlapped",
	eventOrderingCycleBroken:  "ordering_cycle_broken",
	eventDrainDependencyBound: "drain_dependency_bound",
	eventHandlerRetried:       "handler_retried",
	eventHookFailed:           "hook_failed",
	eventAbortHookStarted:     "abort_hook_started",
	eventCompensationQueued:   "compensation_queued",
	eventAttemptTimedOut:      "attempt_timed_out",
	eventWaitingAttemptEnded:  "attempt_suspended",
	eventRunSuspended:         "run_suspended",
	eventRunEvicted:           "run_evicted",
	eventCallEvicted:          "call_evicted",
	eventRunExpired:           "run_expired",
	eventCompensationFailed:   "compensation_failed",
	eventStaleAttemptFenced:   "stale_attempt_fenced",
	eventCrashMarkerWritten:   "suspect_marked",
	eventCrashLoopEnded:       "crash_loop_ended",
	eventBatchRolledBack:      "batch_rolled_back",
	eventDialStarted:          "dial_started",
	eventSessionEstablished:   "session_established",
	eventSessionReplaced:      "session_replaced",
	eventSessionTimedOut:      "session_timed_out",
}

// GetEvents returns the total of each event by its name.
func (m *Machine) GetEvents() map[string]uint64 {
	totals := make(map[string]uint64, eventCount)
	for index, name := range eventNames {
		totals[name] = m.events[index]
	}
	return totals
}
