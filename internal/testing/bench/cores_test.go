package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Core 1 spends its time in interrupts, which the usage of no process shows.
func TestUnusedTimeCoversOnlyAllowedCoresAndExcludesInterrupts(t *testing.T) {
	const statistics = `cpu  1 0 1 1109 10 900 90 1 0 0
cpu0 1 0 1 1000 0 0 0 0 0 0
cpu1 0 0 0 9 0 900 90 1 0 0
cpu2 0 0 0 100 10 0 0 0 0 0
intr 5 1 1 1 1 1 1 1 1 1
`
	require.Equal(t, 1200*time.Millisecond, sumUnusedTime(statistics, []int{1, 2}))
}
