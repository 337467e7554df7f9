package protocol

import (
	"math"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A record stores which hooks a release had while it was open, so that it waits for them if it finishes under another release.
//
// A node that has yet to run NodeConfig.Setup does not know its hooks, so its calls store its executable instead. If another one
// finishes such a call without a hook, the decision is deferred. The call waits on disk, and is examined again with a backoff.

// The delay before a deferred hook is examined again is a fraction of its age, within these bounds.
const (
	minDeferredHookDelay = time.Second
	maxDeferredHookDelay = time.Hour
)

// requiredCompensateHook is the value of CallRecord.Hook that stood for RequiresCompensateHook before record.DecisionFormat.
var requiredCompensateHook = record.Execution{Failures: 2}

// mayHaveOnlyHookMarker reports whether c.Hook.Failures may come from requiredCompensateHook, and from the waits of 0579392 that it has caused.
// That release also waits for OnResult if the child finishes before Start.
func (c *call) mayHaveOnlyHookMarker() bool {
	lastErr := c.Hook.LastError
	isWaitOfEarlierRelease := lastErr != nil && lastErr.Code == base.CodeUnknownMethod &&
		strings.HasSuffix(lastErr.Message, " has no hook for "+c.Method.String()) // This release appends advice.
	return c.Hook == requiredCompensateHook || c.GetOptions().Parent != 0 && isWaitOfEarlierRelease
}

// recordCallHooks adds the hooks of this release to c, which must be under edit.
func (m *Machine) recordCallHooks(c *call) {
	hasCompensateHook := c.task.method.has(CompensateHook) && c.Options != nil && c.Options.Parent != 0
	if !c.Method.IsTimer() {
		c.RequiresResultHook = c.RequiresResultHook || c.task.method.has(ResultHook)
		c.RequiresCompensateHook = c.RequiresCompensateHook || hasCompensateHook
	}
}

// recordAbortHook is recordCallHooks for a run.
func (m *Machine) recordAbortHook(r *run) {
	r.RequiresAbortHook = r.RequiresAbortHook || r.task.method.has(AbortHook)
}

// mayHaveAbortHook reports whether r has to wait for an abort hook. Without a handler, as after the rollback of a deploy, the hook of
// a run from an earlier format may be missing only for now.
func (r *run) mayHaveAbortHook() bool {
	return r.RequiresAbortHook || r.task.method.has(AbortHook) || !r.task.method.hasHandler()
}

// decideResultHook sets ResultPending of the finished call c, or defers that. c must be under edit.
func (m *Machine) decideResultHook(c *call) {
	c.ResultPending = c.RequiresResultHook || c.task.method.has(ResultHook)
	age := time.Duration(m.now.Wall - c.FinishedAt)
	if c.SubmitterBuild != 0 && !c.ResultPending &&
		(!m.started.Get() || c.SubmitterBuild != m.getBuild() && age < m.limits.IdempotencyKeyRetention) {
		c.NotBefore = m.now.Wall.Add(min(max(age/4, minDeferredHookDelay), maxDeferredHookDelay))
		return
	}
	c.ResultPending, c.SubmitterBuild = c.ResultPending || !m.started.Get(), 0 // Before Start, the hook may yet be registered.
}

func (m *Machine) examineDeferredHook(c *call) {
	m.editCall(c)
	m.decideResultHook(c)
	m.recordCallHooks(c)
	m.updateTimerEntry(c)
	m.scheduleTask(&c.task)
}

// findNextDeferredHook returns the first call of record.TimerIndex if it has a deferred hook.
func (m *Machine) findNextDeferredHook() (stored record.CallRecord, isFound bool) {
	entries := m.storage.ListEntries(record.TimerIndex, record.Entry{}, math.MaxInt64, 1)
	if len(entries) == 0 {
		return stored, false
	}
	if c := m.calls[entries[0].Call]; c != nil {
		return c.CallRecord, c.HasDeferredHook()
	}
	stored, isFound = m.storage.LoadCall(entries[0].Call)
	return stored, isFound && stored.HasDeferredHook()
}

// AbandonDeferredHooks lets this release decide the deferred hooks that a drain waits for.
func (m *Machine) AbandonDeferredHooks() error {
	if err := m.CheckAvailable(); err != nil || !m.meta.Draining {
		return err
	}
	for stored, isFound := m.findNextDeferredHook(); isFound; stored, isFound = m.findNextDeferredHook() {
		c := m.loadCall(stored.ID.Counter)
		if c == nil { // The engine checks for a storage failure.
			break
		}
		m.editCall(c)
		c.SubmitterBuild = 0
		m.examineDeferredHook(c)
	}
	return nil
}
