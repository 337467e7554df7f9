package adminapi

import (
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
