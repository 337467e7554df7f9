package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneLongBatchDoesNotInterruptLiftingOfThrottles(t *testing.T) {
	lifting := throttle[int]{liftCount: 4}
	lifting.flows.PushBack(&Flow[int]{})
	lifting.observePressure(time.Second, 2*fullPressure)
	require.False(t, lifting.isCongested)
	require.Equal(t, 4, lifting.liftCount)
	lifting.observePressure(time.Second+congestionDuration, 2*fullPressure)
	require.True(t, lifting.isCongested)
	require.Zero(t, lifting.liftCount)
}
