package workload

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

func TestStreamContinuesWithTheArrivalsThatHaveNoRow(t *testing.T) {
	rows := checker.History{{Kind: checker.KindEffectRow, Time: 15, Number: 1}}
	for _, scheduledAt := range []base.WallTime{20, 50, 30, 60} {
		rows.Record(checker.Event{Kind: checker.KindCallRow, Number: 1, ScheduledAt: scheduledAt})
	}
	listMissing := func(committed CommittedArrivals) (missing []base.WallTime) {
		for scheduledAt := base.WallTime(10); scheduledAt <= 70; scheduledAt += 10 {
			if !committed.Includes(scheduledAt.Time()) {
				missing = append(missing, scheduledAt)
			}
		}
		return missing
	}
	assert.Equal(t, []base.WallTime{10, 40, 70}, listMissing(findCommittedArrivals(rows, 1, false)))
	assert.Equal(t, []base.WallTime{40, 70}, listMissing(findCommittedArrivals(rows, 1, true)))
	assert.Equal(t, []base.WallTime{20, 30, 40, 50, 60, 70}, listMissing(findCommittedArrivals(rows, 2, true)))
}
