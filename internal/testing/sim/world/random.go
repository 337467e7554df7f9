package world

import (
	"math/bits"
	"math/rand/v2"
	"time"
)

// Latency is a distribution of short delays with rare long ones. The zero value is no delay.
type Latency struct {
	// Typical is the mean of most delays, which are uniform from half to one and a half times it.
	Typical time.Duration
	// Tail bounds the extra delay of one draw in tailPeriod.
	Tail time.Duration
}

const tailPeriod = 32

// Draw returns one delay.
func (l Latency) Draw(random *rand.Rand) time.Duration {
	delay := l.Typical/2 + time.Duration(random.Int64N(int64(l.Typical)+1))
	if l.Tail > 0 && random.IntN(tailPeriod) == 0 {
		delay += time.Duration(random.Int64N(int64(l.Tail)))
	}
	return delay
}

// DrawLogUniform returns a value from low to high, both positive, in which each power of two is
// equally likely. It uses no floating point, whose rounding differs between architectures.
func DrawLogUniform[T ~int | ~int64](random *rand.Rand, low, high T) T {
	lowBits, highBits := bits.Len64(uint64(low)), bits.Len64(uint64(high))
	power := T(1) << (lowBits - 1 + random.IntN(highBits-lowBits+1))
	low, high = max(low, power), min(high, power-1+power)
	return low + T(random.Int64N(int64(high-low)+1))
}

// DrawElement returns one of choices.
func DrawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
