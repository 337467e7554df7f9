package engine

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxChildWindowSize bounds the children that one operation of the writer reads for a replay.
const maxChildWindowSize = 128

// childWindow holds consecutive children of a run, so that its replay does not wait for the writer at each of them. Only what cannot
// change is used: the method of a child, and the outcome of a done one.
type childWindow struct {
	// calls is ordered by id, and has only inline responses.
	calls []Call
}

func (w *childWindow) findCall(id base.CallID) *Call {
	index, isFound := slices.BinarySearchFunc(w.calls, id.Counter, func(call Call, counter base.RecordID) int {
		return cmp.Compare(call.ID.Counter, counter)
	})
	if !isFound || w.calls[index].ID != id {
		return nil
	}
	return &w.calls[index]
}

// getNextSize doubles the window while the replay passes through the children in the order of their ids.
func (w *childWindow) getNextSize(id base.CallID) int {
	if len(w.calls) == 0 || id.Counter < w.calls[len(w.calls)-1].ID.Counter {
		return 1
	}
	return min(2*len(w.calls), maxChildWindowSize)
}

// readReplayedChild returns the child id that an earlier attempt has made, as of an earlier time in this one. It requires inStep.
func (r *Run) readReplayedChild(id base.CallID) (*Call, error) {
	if call := r.childWindow.findCall(id); call != nil {
		return call, nil
	}
	size := r.childWindow.getNextSize(id)
	var calls []Call
	if err := r.apply(r.ctx, func() error {
		children, err := r.engine.machine.ReadChildren(r.attempt, id, size)
		calls = make([]Call, len(children))
		for index := 0; index < len(children) && err == nil; index++ {
			calls[index].CallRecord, calls[index].Callee = children[index], r.engine.machine.GetPeerName(children[index].Channel)
			calls[index].Request.Data, calls[index].Response.Data = nil, nil
			if response := children[index].Response; response.ExternalSize == 0 && len(response.Data) <= r.engine.options.Limits.InlinePayloadBytes {
				calls[index].Response.Data = slices.Clone(response.Data)
			} else {
				calls[index].Response.ExternalSize = response.Size()
			}
		}
		return err
	}); err != nil {
		return nil, err
	}
	r.childWindow.calls = calls
	return &calls[0], nil
}

// fillReplayedChild sets call, and returns true, if this is the first wait for a replayed child that is done and has an inline response.
func (r *Run) fillReplayedChild(call *Call, child Child) (isFilled bool, _ error) {
	if state := r.children[child.stepName]; !state.isReplayed || state.isAwaited {
		return false, nil
	}
	replayed, err := r.readReplayedChild(child.ID)
	if err != nil || replayed.State != base.StateDone || replayed.Response.ExternalSize > 0 || replayed.IsPurged {
		return false, err
	}
	*call = *replayed
	return true, nil
}
