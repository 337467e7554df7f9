package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/protocol/workflow"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// signalStorage holds the latest signal that was saved.
type signalStorage struct {
	record.Storage

	signal record.Signal
}

func (s *signalStorage) SaveSignal(_ base.RecordID, signal record.Signal) { s.signal = signal }

func (s *signalStorage) FindSignal(base.RecordID, string) (record.Signal, bool) {
	return s.signal, true
}

func (*signalStorage) DeleteSignal(base.RecordID, uint64) {}

func TestSelectOrdersSignalAndTimeoutAcrossUpgradeAfterClockStep(t *testing.T) {
	// Each is a number of seconds. The timeout begins at 10, and ends at 20.
	for _, upgradeAt := range []int{2, 8, 12, 18, 22, 28} {
		for _, signalAt := range []int{5, 15, 25} {
			for _, step := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
				t.Run(fmt.Sprintf("upgrade at %d, signal at %d, step of %s", upgradeAt, signalAt, step), func(t *testing.T) {
					require.Equal(t, signalAt > 20, selectAcrossUpgrade(t, upgradeAt, signalAt, step).IsTimeout)
				})
			}
		}
	}
}

// selectAcrossUpgrade steps the wall clock under Format8, and decides the Select after 30 s.
func selectAcrossUpgrade(t *testing.T, upgradeAt, signalAt int, step time.Duration) (selection record.Selection) {
	pair, maxFormat := startLongAttempt(), record.Format8
	m := pair.callee.machine
	m.storage, m.formatVersion, m.meta.DeadlineClock.ReachedTime = &signalStorage{Storage: raisableStorage{m.storage}}, undo.NewValue(maxFormat), 0
	m.getMaxFormat = func() int { return maxFormat }
	m.clock.Origins[0].Time = m.clock.Origins[0].Time.Add(time.Hour)
	pair.now.Wall = pair.now.Wall.Add(time.Hour + step)
	for second := range 30 {
		pair.now = base.Instant{Wall: pair.now.Wall.Add(time.Second), Monotonic: pair.now.Monotonic + time.Second}
		pair.actAsAttempt(pair.calls[0], func(attempt *Attempt) {
			m.forceCommit()
			switch second {
			case upgradeAt:
				maxFormat = record.Format9
			case signalAt:
				m.storeSignals(attempt.run, []wire.Signal{{Name: "approval"}})
			case 10:
				waiting := record.Selection{TimeoutAt: m.now.Wall.Add(10 * time.Second), TimeoutOffset: m.getClockOffset()}
				m.storage.SaveStep(attempt.run.ID, record.Step{StepKey: record.StepKey{Kind: record.SelectStep, Name: "decision"}, Value: waiting.Encode()})
			}
		})
	}
	pair.actAsAttempt(pair.calls[0], func(attempt *Attempt) {
		var err error
		selection, err = m.Select(attempt, "decision", &workflow.WaitCases{Signals: []string{"approval"}, HasTimeout: true})
		require.NoError(t, err)
	})
	require.True(t, selection.IsDecided())
	return selection
}
