package bench

import (
	"errors"
	"time"

	"github.com/gulmarfreight/callkernel/internal/cpustat"
)

// coreUsage is the time of the cores that this process may use, summed over them.
type coreUsage struct {
	// Busy includes kernel threads, interrupts and other programs.
	Busy, Total time.Duration
}

// measureCores waits until the window from start has ended.
func measureCores(start time.Time, duration time.Duration) (coreUsage, error) {
	time.Sleep(time.Until(start))
	before, firstErr := cpustat.ReadTimes()
	if errors.Is(firstErr, errors.ErrUnsupported) {
		return coreUsage{}, nil
	}
	start = time.Now()
	time.Sleep(duration)
	after, secondErr := cpustat.ReadTimes()
	total := time.Since(start) * time.Duration(after.CoreCount)
	return coreUsage{Busy: total - (after.Idle - before.Idle) - (after.Stolen - before.Stolen), Total: total}, errors.Join(firstErr, secondErr)
}
