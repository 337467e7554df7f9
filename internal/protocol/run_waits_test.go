package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/workflow"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// startLongAttempt returns a pair whose only call has a running attempt.
func startLongAttempt() *testPair {
	pair := newTestPair(LongHandler)
	pair.startCall()
	pair.deliverMessage(pair.inFlight[0])
	pair.runJobs(pair.callee, 1)
	pair.callee.machine.storage = &stepStorage{memoryStorage: pair.callee.storage}
	return pair
}

// stepStorage holds the latest step that was saved.
type stepStorage struct {
	*memoryStorage

	step record.Step
}

func (s *stepStorage) SaveStep(_ base.RecordID, step record.Step) { s.step = step }

func (s *stepStorage) LoadStep(_ base.RecordID, key record.StepKey) (record.Step, bool) {
	return s.step, s.step.StepKey == key
}

func TestSelectKeepsItsTimeoutAfterClockStepsBack(t *testing.T) {
	pair := startLongAttempt()
	runSelect := func() (selection record.Selection) {
		pair.actAsAttempt(pair.calls[0], func(attempt *Attempt) {
			var err error
			selection, err = pair.callee.machine.Select(attempt, "decision", &workflow.WaitCases{Signals: []string{"approval"}, HasTimeout: true})
			require.NoError(t, err)
		})
		return selection
	}
	require.True(t, runSelect().IsTimeout)
	pair.now.Wall = pair.now.Wall.Add(-time.Second)
	require.True(t, runSelect().IsTimeout)
}
