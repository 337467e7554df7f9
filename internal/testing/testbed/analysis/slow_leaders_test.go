package analysis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

func TestSlowLeaderIsMeasuredFromTheFaultOrItsReturn(t *testing.T) {
	slowLink := newFault(scenario.SlowLink, 10, 40, "trucks-2")
	slowLink.RoundTrip = 200 * time.Millisecond
	faults, steps := []scenario.Fault{slowLink}, []step{{"trucks-2", -1, 0}, {"trucks-3", 14, 14}}
	require.InDelta(t, 4, reportTakeovers(t, 1, faults, steps).SlowLeaderMaxSeconds, 1e-9)
	require.InDelta(t, 7, reportTakeovers(t, 1, faults, append(steps, step{"trucks-2", 33, 33})).SlowLeaderMaxSeconds, 1e-9)
}
