package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// resolveCalls resolves each call in doubt once no callee can still send its result.
func (o *operator) resolveCalls() error {
	return o.WaitUntil(livenessTimeout, func() (err error) {
		callers, ids, hasRun := map[base.CallID]*node{}, []base.CallID(nil), map[base.CallID]bool{}
		resolutions, hasHookToCome := checker.Resolutions{}, false
		for _, member := range o.nodes {
			state, err := o.readKernelState(member.Disk.TakeSnapshot())
			if err != nil {
				return err
			}
			hasHookToCome = hasHookToCome || hasInheritedHook(&state)
			for _, call := range state.Calls {
				if call.State == base.StateInDoubt {
					ids, callers[call.ID], resolutions[call.ID] = append(ids, call.ID), member, 0
				}
			}
			for _, run := range state.Runs {
				hasRun[run.CallID] = hasRun[run.CallID] || !run.Abandoned
			}
		}
		o.history.Replay(resolutions)
		for _, member := range o.nodes {
			err = errors.Join(err, member.inspectDatabase(func(db *database.DB) error { return o.readRows(db, resolutions) }))
		}
		for _, id := range ids {
			if hasRun[id] {
				err = errors.Join(err, fmt.Errorf("call %s is in doubt and has a run", id))
			} else {
				err = errors.Join(err, o.resolveCall(callers[id], id, resolutions.GetState(id)))
			}
		}
		if err == nil && (hasHookToCome || len(ids) > 0) {
			return errors.New("a hook of an inherited record may yet make a call in doubt")
		}
		return err
	})
}

// hasInheritedHook reports whether a hook of state is still to run, whose calls would start in doubt.
func hasInheritedHook(state *record.Snapshot) bool {
	return slices.ContainsFunc(state.Calls, func(call record.CallRecord) bool {
		return call.Inherited && (call.HasPendingHook() || !call.State.IsFinal())
	}) ||
		slices.ContainsFunc(state.Runs, func(run record.RunRecord) bool { return run.Abandoned && !run.IsClosed() })
}

func (o *operator) resolveCall(caller *node, id base.CallID, state base.State) error {
	if err := caller.CheckServing(); err != nil {
		return err
	}
	caller.Tracef("resolve %s as %s", id, state)
	o.Counters["resolved_"+state.String()]++
	return caller.Process.Kernel.ResolveCall(caller.Process.Context(), id, workload.NewResolution(state))
}
