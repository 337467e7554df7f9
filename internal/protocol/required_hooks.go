package protocol

import (
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A record stores which hooks a release had while it was open, so that it waits for them if it finishes under another release.

// requiredCompensateHook is the value of CallRecord.Hook that stood for RequiresCompensateHook before record.Format7.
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
// a run from an earlier format may be missing only for now. RecordsStarts proves that the latest attempt has stored RequiresAbortHook.
func (r *run) mayHaveAbortHook() bool {
	return r.RequiresAbortHook || r.task.method.has(AbortHook) || !r.task.method.hasHandler() && !r.RecordsStarts
}

// decideResultHook sets ResultPending of the finished call c, which must be under edit. Before Start, the hook may yet be registered.
func (m *Machine) decideResultHook(c *call) {
	c.ResultPending, c.SubmitterBuild = c.RequiresResultHook || c.task.method.has(ResultHook) || !m.started.Get(), 0
}

// decideDeferredHook ends the wait of a call whose hook release b445def9 has left undecided. The registrations of this release decide.
func (m *Machine) decideDeferredHook(c *call) {
	m.editCall(c)
	m.decideResultHook(c)
	m.recordCallHooks(c)
	m.updateTimerEntry(c)
	m.scheduleTask(&c.task)
}
