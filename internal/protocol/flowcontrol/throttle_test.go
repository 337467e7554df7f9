package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneLongBatchDoesNotInterruptUnthrottling(t *testing.T) {
	unthrottling := throttle[int]{unthrottleCount: 4}
	unthrottling.flows.PushBack(&Flow[int]{})
	unthrottling.observePressure(time.Second, 2*fullPressure)
	require.False(t, unthrottling.isCongested)
	require.Equal(t, 4, unthrottling.unthrottleCount)
	unthrottling.observePressure(time.Second+congestionDuration, 2*fullPressure)
	require.True(t, unthrottling.isCongested)
	require.Zero(t, unthrottling.unthrottleCount)
}
