package protocol

import "time"

// rateMeter counts the events of the last period, interpolating between two fixed intervals.
type rateMeter struct {
	period            time.Duration
	intervalStart     time.Duration
	previous, current int
}

func (r *rateMeter) advanceTo(now time.Duration) {
	switch elapsed := now - r.intervalStart; {
	case elapsed >= 2*r.period:
		r.intervalStart, r.previous, r.current = now, 0, 0
	case elapsed >= r.period:
		r.intervalStart, r.previous, r.current = r.intervalStart+r.period, r.current, 0
	}
}

func (r *rateMeter) addEvent(now time.Duration) {
	r.advanceTo(now)
	r.current++
}

func (r *rateMeter) getCount(now time.Duration) int {
	r.advanceTo(now)
	return r.current + int(time.Duration(r.previous)*(r.intervalStart+r.period-now)/r.period)
}
