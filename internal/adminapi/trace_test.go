package adminapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestDiagnosisClaimsOnlyEffectThatCalleeHas(t *testing.T) {
	done := &Record{Kind: KindCall, State: base.StateDone}
	cancelled := &Record{Kind: KindCall, State: base.StateCancelled, Error: &base.Error{Code: base.CodeCancelled}}
	for expected, trace := range map[string]Trace{
		"with its effect committed once":     {Caller: done, Callee: &Record{State: base.StateDone}},
		"no record of its effect was found":  {Caller: done},
		"its effect is missing":              {Caller: done, Callee: &Record{State: base.StateFailed, Inconclusive: true}},
		"has lost the commit that finished":  {Caller: done, Callee: &Record{State: base.StateRunning}},
		"has an effect of it nevertheless":   {Caller: cancelled, Callee: &Record{State: base.StateDone}},
		"finished without an effect: cancel": {Caller: cancelled},
	} {
		trace.State = trace.Caller.State
		require.Contains(t, trace.diagnoseCall(), expected)
	}
}

// recordInspector has one call.
type recordInspector struct {
	absentInspector

	call Record
}

func (i recordInspector) FindRecord(_ context.Context, lookup Lookup) (Record, error) {
	if lookup.CallID != i.call.CallID {
		return Record{}, errAbsent
	}
	return i.call, nil
}

func TestDiagnosisOfFailedRunCoversWorkOutsideItsChildren(t *testing.T) {
	refund := Record{CallID: base.CallID{Epoch: 1, Counter: 2}, Kind: KindCall, Method: "payments.refund", State: base.StateFailed}
	fleet := Fleet{{Name: "booking-2", Inspector: recordInspector{call: refund}}}
	for expected, run := range map[string]Record{
		"the compensation payments.refund": {SubmittedCalls: []base.CallID{refund.CallID}},
		"is not known: unreachable":        {SubmittedCalls: []base.CallID{{Epoch: 3, Counter: 4}}},
		"the steps charge":                 {Steps: []Step{{Event: Event{Kind: "do", Name: "charge", State: StepDone}}}},
		"lost commits":                     {Resubmitted: true},
	} {
		run.State, run.Error = base.StateFailed, &base.Error{Code: "declined"}
		require.Contains(t, (&tracer{fleet: fleet}).completeTrace(t.Context(), &Trace{Caller: &run, Callee: &run}).Diagnosis, expected)
	}
}
