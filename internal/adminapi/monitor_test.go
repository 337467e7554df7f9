package adminapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMonitorDoesNotWaitForTargetWhosePreviousFetchWasLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lateDuration, shortDuration = 4 * statusWait, statusWait / 4
		monitor, target := Monitor{MaxWait: statusWait}, new(poller[int])
		for index, poll := range []struct {
			fetchDuration, expectedWait time.Duration
			err                         error
		}{
			{lateDuration, statusWait, errNoResponse},
			{shortDuration, 0, errNoResponse},
			{lateDuration, 0, nil},
			{shortDuration, 0, nil},
			{shortDuration, shortDuration, nil},
		} {
			startTime := time.Now()
			_, _, _ = pollTarget(t.Context(), &monitor, target, func(context.Context) (int, error) {
				time.Sleep(poll.fetchDuration)
				return index, poll.err
			})
			require.Equal(t, poll.expectedWait, time.Since(startTime), "poll %d", index)
			time.Sleep(2 * lateDuration) // The fake clock passes the end of the fetch.
		}
	})
}
