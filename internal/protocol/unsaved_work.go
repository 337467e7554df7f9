package protocol

import (
	"sync"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// A call that a handler makes outside steps can be the fallback for an earlier error or timeout. So the steps of those decisions
// get Step.PrecedesUnsavedWork, and a re-drive replays them.

// decisionLog has the keys of the decisions that an attempt has returned to its handler, in order.
type decisionLog struct {
	mutex sync.Mutex
	keys  []record.StepKey
	// followedCount is the number of keys that precede the latest call outside steps.
	followedCount int
}

// NoteDecision must precede the return of the saved error, child failure or selection key to the handler. Any task may call it.
func (a *Attempt) NoteDecision(key record.StepKey) {
	a.decisions.mutex.Lock()
	defer a.decisions.mutex.Unlock()
	a.decisions.keys = append(a.decisions.keys, key)
}

// NoteUnsavedWork must precede a call that the handler makes outside steps. Any task may call it.
func (a *Attempt) NoteUnsavedWork() {
	a.decisions.mutex.Lock()
	defer a.decisions.mutex.Unlock()
	a.decisions.followedCount = len(a.decisions.keys)
}

// saveUnsavedWork must precede the end of the current attempt of r, if there is one. After a crash, the next attempt makes the calls again.
func (m *Machine) saveUnsavedWork(r *run) {
	if r.current == nil {
		return
	}
	decisions := &r.current.decisions
	decisions.mutex.Lock()
	defer decisions.mutex.Unlock()
	for _, key := range decisions.keys[:decisions.followedCount] {
		if step, found := m.storage.LoadStep(r.ID, key); found && !step.IsOnReplayedPath {
			step.IsOnReplayedPath = true
			m.storage.SaveStep(r.ID, step)
		}
	}
}
