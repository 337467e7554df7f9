package ratelimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestShorterPeriodEndsTheChargesOfTheLongerOne(t *testing.T) {
	for seed := range uint64(20) {
		f := newFleet(seed, 1+int(seed%3), Rate{36_000, time.Hour}, true)
		shorter := Rate{10, time.Second}
		f.getInstance(0).addWork(endlessWork, 0)
		f.runFor(time.Minute + f.drawDelay(time.Minute))
		for index := range len(f.instances) {
			f.getInstance(index).rate = shorter
			f.getInstance(index).restart()
		}
		f.runFor(wire.MaxPermitValidity + maxMargin + 2*shorter.Period)
		start := f.now
		f.runFor(time.Minute)
		fewest, most := f.countWindows(f.requests, start, shorter.Period)
		require.Positive(t, min(fewest, most), "seed %d", seed)
		require.LessOrEqual(t, most, shorter.Count, "seed %d", seed)
	}
}
