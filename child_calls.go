package callkernel

import (
	"cmp"
	"context"

	"github.com/gulmarfreight/callkernel/internal/engine"
)

// ChildCall holds the arguments of one [Method.CallChild].
type ChildCall[Req any] struct {
	// Name is the name of the step.
	Name    string
	Request Req
	Options []CallOption
}

// CallChildren is [Method.CallChild] for each of calls in order, but up to 128 of them share a commit. It stops at the first error,
// and returns the children that precede it. A release may replace either method with the other.
func (m *Method[Req, Resp]) CallChildren(ctx context.Context, run *Run, calls ...ChildCall[Req]) ([]*Child[Resp], error) {
	requests := make([]engine.ChildRequest, len(calls))
	var fillErr error
	for index, call := range calls {
		requests[index].StepName = call.Name
		if fillErr = Permanent(m.fillCall(&requests[index].Call, call.Request, call.Options)); fillErr != nil {
			requests = requests[:index]
			break
		}
	}
	made, err := run.unwrap().CallChildren(ctx, requests)
	children := make([]*Child[Resp], len(made))
	for index, child := range made {
		children[index] = &Child[Resp]{call: child, run: run, decode: m.decodeResponse}
	}
	return children, cmp.Or(err, fillErr)
}
