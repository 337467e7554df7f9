package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Each admitted booking waits for 100 s, and one arrives every second.
func TestSenderAdmissionEndsUnderSteadyTraffic(t *testing.T) {
	const waitDuration = 100 * time.Second
	methods, other := []base.MethodName{{Name: "book"}, {Name: "rebook"}}, base.MethodName{Name: "approve"}
	type waitingRun struct {
		id     base.RecordID
		method base.MethodName
		endsAt time.Duration
	}
	var admission SenderAdmission
	runs, lastID := []waitingRun{{1, methods[0], waitDuration}}, base.RecordID(1)
	for now := time.Duration(0); len(runs) > 0; now += time.Second {
		require.Less(t, now, 5*waitDuration)
		for _, run := range runs {
			admission.NoteWait(run.id)
			admission.ExcludeMethod(run.method, run.id, now)
		}
		admission.EndScan(now, 14*time.Second, lastID)
		require.True(t, admission.IsAdmitted(other))
		for _, method := range methods {
			if admission.IsAdmitted(method) {
				lastID++
				runs = append(runs, waitingRun{lastID, method, now + waitDuration})
			}
		}
		for len(runs) > 0 && runs[0].endsAt <= now {
			runs = runs[1:]
		}
	}
	require.Greater(t, lastID, base.RecordID(2), "no stall ended the exclusions")
	admission.EndScan(5*waitDuration, 14*time.Second, lastID)
	require.False(t, admission.IsAdmitted(other))
}
