package bench

import "time"

// maxSliceDuration is short against the drift of a disk's latency. It is long enough that the first call of a
// slice, which meets cold caches and the other system's last call, stays below 1% of the calls.
const maxSliceDuration = 250 * time.Millisecond

// timeSlices gives a load every second slice of the wall clock, so that kernel and floor can alternate under
// the same conditions. The zero value gives it all the time.
type timeSlices struct {
	Duration time.Duration
	// Parity selects the even or the odd slices.
	Parity int
}

// newTimeSlices returns slices of which total is a multiple.
func newTimeSlices(total time.Duration, parity int) timeSlices {
	sliceCount := (total + maxSliceDuration - 1) / maxSliceDuration
	return timeSlices{Duration: total / sliceCount, Parity: parity}
}

// getElapsed returns the time in which the load is active for activeDuration.
func (s timeSlices) getElapsed(activeDuration time.Duration) time.Duration {
	if s.Duration == 0 {
		return activeDuration
	}
	return 2 * activeDuration
}

// getDelay returns the time from now until the load is active, which is 0 during its slice.
func (s timeSlices) getDelay(now time.Time) time.Duration {
	if s.Duration == 0 {
		return 0
	}
	sinceEpoch := time.Duration(now.UnixNano())
	if int(sinceEpoch/s.Duration%2) == s.Parity {
		return 0
	}
	return s.Duration - sinceEpoch%s.Duration
}

// waitUntilActive returns the current time, once the load is active.
func (s timeSlices) waitUntilActive() time.Time {
	now := time.Now()
	if delay := s.getDelay(now); delay > 0 {
		time.Sleep(delay)
		return time.Now()
	}
	return now
}
