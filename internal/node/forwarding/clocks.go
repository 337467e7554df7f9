package forwarding

import (
	"context"
	"time"
)

// A forwarded request can be delayed for any time. So the submitter of a call with a timeout states when that began on the monotonic
// clock of the receiver, of which it keeps a recent reading.

const (
	// maxClockAge is how long a reading is used.
	maxClockAge = 10 * time.Second
	// A reading is repeated, up to maxClockReadCount times in all, if its round trip exceeds preciseRoundTrip.
	maxClockReadCount = 3
	preciseRoundTrip  = 10 * time.Millisecond
	// clockDriftDivisor bounds the difference between the rates of two clocks to 0.05%.
	clockDriftDivisor = 2000
)

// processTime is a time on the monotonic clock of one process. The zero value is unset.
type processTime struct {
	processID uint64
	monotonic time.Duration
}

// clockReading says that the clock of another node showed at most remote when this one's showed sentAt.
type clockReading struct {
	remote             processTime
	sentAt, receivedAt time.Duration
}

// convertTime returns the latest time that the other clock can have shown at local, so that no timeout ends early.
func (r clockReading) convertTime(local time.Duration) processTime {
	elapsed := local - r.sentAt
	return processTime{r.remote.processID, r.remote.monotonic + elapsed + elapsed.Abs()/clockDriftDivisor}
}

// getClock returns a recent reading of the clock of target, which runs instance.
func (f *Forwarder) getClock(ctx context.Context, instance, target string) (clockReading, error) {
	f.mutex.Lock()
	best, isKnown := f.clocks[target]
	f.mutex.Unlock()
	if isKnown && f.getTime()-best.receivedAt < maxClockAge {
		return best, nil
	}
	best, err := f.readClock(ctx, request{kind: kindClock, instance: instance}, target)
	if err != nil {
		return clockReading{}, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for node, reading := range f.clocks {
		if best.receivedAt-reading.receivedAt >= maxClockAge {
			delete(f.clocks, node)
		}
	}
	f.clocks[target] = best
	return best, nil
}

// readClock returns a new reading of the clock of target. message has kindClock.
func (f *Forwarder) readClock(ctx context.Context, message request, target string) (best clockReading, _ error) {
	for readCount := range maxClockReadCount {
		sentAt := f.getTime()
		answer := f.requests.forward(ctx, &message, target)
		if answer.err != nil {
			return clockReading{}, errRerouted
		}
		reading := clockReading{answer.clock, sentAt, f.getTime()}
		if readCount == 0 || reading.receivedAt-reading.sentAt < best.receivedAt-best.sentAt {
			best = reading
		}
		if best.receivedAt-best.sentAt <= preciseRoundTrip {
			break
		}
	}
	return best, nil
}

func (f *Forwarder) forgetClock(target string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.clocks, target)
}
