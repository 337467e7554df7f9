package archive_test

import (
	"testing"
	"time"
)

func TestBackwardClockStepsHideOnlyTheirDurationBeforeATakeover(t *testing.T) {
	s := newTestService(t, 1)
	setOffset := s.installSteppedClock()
	s.startNodes()
	s.waitUntilArchived()
	s.insertArchivedRow()
	s.stopNodes()
	stoppedAt := time.Now()
	setOffset(10 * time.Hour)
	s.startNodes()
	afterTakeover := s.insertRow(10)
	s.waitUntilMarkedNear(10 * time.Hour)
	for _, offset := range []time.Duration{8 * time.Hour, 6 * time.Hour} {
		setOffset(offset)
		s.insertRow(10)
		s.waitUntilMarkedNear(offset)

		s.requireRowCount(1, stoppedAt.Add(offset-time.Hour))
		s.requireRefusal(afterTakeover.Add(offset), "clock was stepped")
	}
	s.requirePeriodsAreRestorable()
}
