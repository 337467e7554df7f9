package workflow

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A filter skips a terminated call, but cannot see a terminated child below a call with another error. So the first re-drive of such
// a call fails as terminated. Filters skip that one, and its own re-drive repeats the child.

func isTerminated(err *base.Error) bool { return err != nil && err.Code == base.CodeTerminated }

// reportTerminatedChildren returns a permanent error if plan would repeat a terminated child that no error has reported.
// It stores that report in the steps s of the failed run.
func (s Steps) reportTerminatedChildren(plan *StepReuse) (err error) {
	if isTerminated(plan.Failed.Error) {
		return nil
	}
	for index := range plan.steps {
		step := &plan.steps[index]
		child := plan.children[step.GetChild()]
		if child == nil || !isTerminated(child.Error) || !plan.mayRedriveChild(step) {
			continue
		}
		if _, isReported := s.loadStep(record.TerminationStep, child.ID.String()); isReported {
			continue
		}
		s.saveStep(record.Step{StepKey: record.StepKey{Kind: record.TerminationStep, Name: child.ID.String()}})
		err = base.MarkPermanent(base.Errorf(base.CodeTerminated, "the handler was not started, because it would repeat the terminated "+
			"child call %s of step %q; to repeat that, re-drive this call by its id or with --error-code terminated", child.ID, step.GetOperation().Name))
	}
	return err
}
