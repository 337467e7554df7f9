package archive_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// steppedScheduler adds offset to the wall clock.
type steppedScheduler struct {
	base.Scheduler
	offset atomic.Int64
}

func (s *steppedScheduler) Now() base.Instant {
	now := s.Scheduler.Now()
	now.Wall += base.WallTime(s.offset.Load())
	return now
}

// installSteppedClock returns the function that sets the offset of the nodes' wall clocks.
func (s *testService) installSteppedClock() (setOffset func(time.Duration)) {
	scheduler := &steppedScheduler{Scheduler: system.NewScheduler()}
	s.environment.Scheduler = scheduler
	return func(offset time.Duration) { scheduler.offset.Store(int64(offset)) }
}

// waitUntilMarkedNear waits for a mark of a clock with the given offset, which is 0 or at least an hour.
func (s *testService) waitUntilMarkedNear(offset time.Duration) {
	s.t.Helper()
	now := time.Now().Add(offset)
	s.waitUntil("a mark has the time of the clock", func() bool {
		reader, err := s.openReader()
		if err != nil {
			return false
		}
		markedAt := reader.GetLatestMarkTime(instanceName)
		return markedAt.After(now) && markedAt.Before(now.Add(30*time.Minute))
	})
}

func (s *testService) requireRefusal(at time.Time, expectedText string) {
	s.t.Helper()
	_, err := s.restoreRowCount(archive.Target{At: at})
	require.ErrorContains(s.t, err, expectedText)
	require.Equal(s.t, base.CodeExpired, base.GetCode(err))
}

// requirePeriodsAreRestorable checks both ends of each period of the inventory.
func (s *testService) requirePeriodsAreRestorable() {
	s.t.Helper()
	inventory := s.buildInventory()
	require.Empty(s.t, inventory.Problems)
	for _, period := range inventory.Periods {
		for _, at := range []time.Time{period.From, period.Until} {
			reader, err := s.openReader()
			require.NoError(s.t, err)
			_, err = reader.PlanRestore(s.ctx, archive.Target{Instance: instanceName, At: at})
			require.NoError(s.t, err, "%+v", period)
		}
	}
}

func TestCorrectedClockStepHidesNoState(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, 48 * time.Hour, -time.Hour, -48 * time.Hour} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			s := newTestService(t, 1)
			setOffset := s.installSteppedClock()
			s.startNodes()
			s.waitUntilArchived()
			timesByRowCount := map[int]time.Time{1: s.insertRow(10), 2: s.insertRow(10)}
			s.waitUntilArchived()
			setOffset(step)
			during := s.insertRow(10)
			s.insertRow(10)
			s.waitUntilMarkedNear(step)
			setOffset(0)
			timesByRowCount[5], timesByRowCount[6] = s.insertRow(10), s.insertRow(10)
			s.insertRow(10)
			s.waitUntilMarkedNear(0)
			s.stopNodes()

			for rowCount, at := range timesByRowCount {
				s.requireRowCount(rowCount, at)
			}
			s.requireRefusal(during, "clock was stepped")
			rowCount, err := s.restoreRowCount(archive.Target{At: during, AllowsEarlier: true})
			require.NoError(t, err)
			assert.Equal(t, 2, rowCount)
			s.requirePeriodsAreRestorable()
		})
	}
}

func TestClockThatWasAheadSinceTheTakeoverGivesNoWrongState(t *testing.T) {
	s := newTestService(t, 1)
	setOffset := s.installSteppedClock()
	s.startNodes()
	s.waitUntilArchived()
	before := s.insertRow(10)
	s.insertArchivedRow()
	s.stopNodes()
	setOffset(time.Hour)
	s.startNodes()
	during := s.insertRow(10)
	s.waitUntilMarkedNear(time.Hour)
	s.stopNodes()
	setOffset(0)
	s.startNodes()
	after := s.insertRow(10)
	s.waitUntilMarkedNear(0)

	s.requireRowCount(1, before)
	s.requireRefusal(during, "clock was stepped")
	s.requireRowCount(4, after)
}

func TestTimeThatAClockHasShownTwiceIsRefused(t *testing.T) {
	s := newTestService(t, 1)
	setOffset := s.installSteppedClock()
	s.startNodes()
	s.waitUntilArchived()
	repeated := s.insertRow(10)
	s.insertArchivedRow()
	setOffset(-time.Hour)
	s.insertRow(10)
	s.waitUntilMarkedNear(-time.Hour)
	s.requireRefusal(repeated, "more than one state")
	rowCount, err := s.restoreRowCount(archive.Target{At: repeated, AllowsEarlier: true})
	require.NoError(t, err)
	assert.Equal(t, 1, rowCount)
}

func TestMarkOfSteppedClockProvesNoSkippedTime(t *testing.T) {
	s := newTestService(t, 1)
	setOffset := s.installSteppedClock()
	s.startNodes()
	s.insertArchivedRow()
	setOffset(time.Hour)
	s.waitUntilMarkedNear(time.Hour)
	s.store.isFull.Store(true)
	setOffset(0)
	s.requireRefusal(s.insertRow(10), "clock was stepped")
}

func TestPeriodWithoutArchiveIsAGap(t *testing.T) {
	s := newTestService(t, 1)
	s.startNodes()
	s.waitUntilArchived()
	before := s.insertRow(10)
	s.insertArchivedRow()
	s.stopNodes()
	s.configs[0].Archive = nil
	s.startNodes()
	during := s.insertRow(10)
	s.stopNodes()
	s.configs[0].Archive = &s.config
	s.startNodes()
	s.waitUntilArchived()
	after := s.insertRow(10)
	s.waitUntilArchived()

	s.requireRowCount(1, before)
	s.requireRefusal(during, "it has a gap from")
	s.requireRowCount(4, after)
	s.requirePeriodsAreRestorable()
	for _, period := range s.buildInventory().Periods {
		assert.False(t, period.From.Before(during) && period.Until.After(during), "%+v", period)
	}
}

func TestClockStepThatAnotherProcessArchivesHidesNoState(t *testing.T) {
	s := newTestService(t, 1)
	setOffset := s.installSteppedClock()
	s.startNodes()
	s.waitUntilArchived()
	s.store.isFull.Store(true)
	s.insertRow(10)
	setOffset(time.Hour)
	during := s.insertRow(10)
	setOffset(0)
	after := s.insertRow(10)
	s.stopNodes()
	s.store.isFull.Store(false)
	s.startNodes()
	s.waitUntilArchived()
	s.requireRefusal(during, "clock was stepped")
	s.requireRowCount(3, after)
}
