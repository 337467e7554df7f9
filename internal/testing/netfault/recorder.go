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
		status, ok := message.(*wire.Status)
		if !ok || !status.State.IsFinal() || status.Rejected {
			return
		}
		event := checker.Event{
			Kind: checker.KindRunEnded, Time: base.NewWallTime(getTime()), Instance: instance, Peer: peer,
			CallID: status.CallID, State: status.State, Number: uint64(status.RunID),
		}
		if status.Error != nil {
			event.Code = status.Error.Code
		}
		recorder.Record(event)
	}
}
