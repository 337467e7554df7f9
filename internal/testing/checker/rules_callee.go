package checker

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func (e *evaluator) checkEffects() {
	effects := e.byKind[KindEffectRow]
	e.summary.LostEffects += int64(len(effects) - e.countKeptRows(KindEffectRow))
	if len(effects) > 1 {
		e.reportViolation(G1, "the call has %d effects", len(effects))
	}
	for _, effect := range effects {
		e.countCheck(Routing, effect.Owner != "")
		if effect.Owner != "" && effect.Owner != effect.Instance {
			e.reportViolation(Routing, "the effect is on %s instead of %s", effect.Instance, effect.Owner)
		}
	}
}

// checkRuns checks that the callee has one run with one final state, which matches its rows.
func (e *evaluator) checkRuns() {
	runs := e.byKind[KindRunEnded]
	if len(runs) == 0 {
		return
	}
	first := runs[0]
	e.countCheck(G5, true)
	if slices.ContainsFunc(runs, func(run *Event) bool {
		// Recovery can store a lost run again, under a new id.
		return run.Instance != first.Instance || areBothSetAndDifferent(run.Number, first.Number) && !e.isAffectedByLoss
	}) {
		e.reportViolation(G5, "a duplicate of the call was accepted as a second run")
	}
	if slices.ContainsFunc(runs, func(run *Event) bool { return run.State != first.State }) {
		e.reportViolation(G2, "the callee changed its final state %s", first.State)
	}
	hasEffect := len(e.byKind[KindEffectRow]) > 0
	switch {
	case first.State == base.StateDone && !hasEffect:
		e.reportViolation(G7, "the callee reported done, but the effect is not in its database")
	case first.State != base.StateDone && hasEffect:
		e.reportViolation(G1, "the callee reported %s, but committed the effect", first.State)
	case first.State == base.StateCancelled && len(e.byKind[KindCancelDisabled]) > 0:
		e.reportViolation(G3, "the run was cancelled after DisableCancel succeeded")
	}
}

// checkSteps checks that every attempt gets the same result from a saved step.
func (e *evaluator) checkSteps() {
	steps := e.byKind[KindStepSaved]
	e.countCheck(Idempotency, len(steps) > 0)
	for _, step := range steps {
		if findByNumber(steps, step.Number).Digest != step.Digest {
			e.reportViolation(Idempotency, "step %d ran again after its result was saved", step.Number)
		}
	}
}
