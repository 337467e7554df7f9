package netfault

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// NewRunRecorder returns an Options.OnSend that records each result that instance sends. The checker
// thus learns a callee's final states even after GC has deleted the runs.
func NewRunRecorder(instance string, recorder checker.Recorder, getTime func() time.Time) func(peer string, message wire.Message) {
	return func(peer string, message wire.Message) {
		if status, ok := message.(*wire.Status); ok {
			recordResult(recorder, instance, peer, status, getTime)
		}
	}
}

// NewRemoteRunRecorder returns an Options.OnReceive that records, for the callees in the set, each result without an
// effect that instance receives. The caller's host can then check it even if the callee's observations are lost.
func NewRemoteRunRecorder(
	instance string, callees map[string]bool, recorder checker.Recorder, getTime func() time.Time,
) func(peer string, message wire.Message) {
	return func(peer string, message wire.Message) {
		if status, ok := message.(*wire.Status); ok && status.State != base.StateDone && callees[peer] {
			recordResult(recorder, peer, instance, status, getTime)
		}
	}
}

func recordResult(recorder checker.Recorder, callee, caller string, status *wire.Status, getTime func() time.Time) {
	if !status.State.IsFinal() || status.Rejected {
		return
	}
	event := checker.Event{
		Kind: checker.KindRunEnded, Time: base.NewWallTime(getTime()), Instance: callee, Peer: caller,
		CallID: status.CallID, State: status.State, Number: uint64(status.RunID),
	}
	if status.Error != nil {
		event.Code = status.Error.Code
	}
	recorder.Record(event)
}
