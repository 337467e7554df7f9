package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerSleepsForWholeDuration(t *testing.T) {
	timer, err := NewTimer()
	require.NoError(t, err)
	for _, duration := range []time.Duration{-time.Second, 0, 1, 20 * time.Millisecond, 50 * time.Microsecond, 20 * time.Millisecond} {
		start := time.Now()
		timer.Sleep(duration)
		require.GreaterOrEqual(t, time.Since(start), duration)
	}
	require.NoError(t, timer.Close())
}

func TestCloseEndsCurrentAndLaterSleeps(t *testing.T) {
	timer, err := NewTimer()
	require.NoError(t, err)
	closeResult := make(chan error, 1)
	time.AfterFunc(10*time.Millisecond, func() { closeResult <- timer.Close() })
	timer.Sleep(time.Hour)
	require.NoError(t, <-closeResult)
	timer.Sleep(time.Hour)
}
