package checker

import "github.com/gulmarfreight/callkernel/internal/base"

// Resolutions is a Recorder that stands in for an operator: from a history that includes the lost
// rows, it establishes the true state of calls that are in doubt and have no open run. It tracks
// only the ids that are its keys.
type Resolutions map[base.CallID]base.State

// Record implements Recorder.
func (r Resolutions) Record(event Event) {
	state, isTracked := r[event.CallID]
	switch {
	case !isTracked || state == base.StateDone: // No later event overrides a done state.
	case event.Kind == KindEffectRow:
		r[event.CallID] = base.StateDone
	case event.Kind == KindTimerFiredRow || event.Kind == KindTimerStoppedRow:
		r[event.CallID] = base.StateCancelled // Done would fire it.
	case event.State.IsFinal():
		r[event.CallID] = event.State
	case event.Kind == KindAttemptStarted && state == 0:
		r[event.CallID] = base.StateFailed // A new run would repeat its steps and children.
	}
}

// GetState returns the state with which to resolve id: StatePending if the call never started.
func (r Resolutions) GetState(id base.CallID) base.State { return max(r[id], base.StatePending) }
