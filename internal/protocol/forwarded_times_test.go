package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestTimeoutForEarliestReleaseIncludesDelay(t *testing.T) {
	now := time.Unix(1000, 0)
	for start, expected := range map[TimeSpec]time.Duration{
		{}:                                     time.Minute,
		NewRelativeTime(time.Hour):             61 * time.Minute,
		NewAbsoluteTime(now.Add(time.Hour)):    61 * time.Minute,
		NewAbsoluteTime(now.Add(-time.Second)): time.Minute,
	} {
		request := CallRequest{Start: start, Deadline: NewRelativeTime(time.Minute)}
		request.IncludeDelayInTimeout(base.NewWallTime(now))
		require.Equal(t, expected, request.GetTimeout(), "start %+v", start)
	}
}
