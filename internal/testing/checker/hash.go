package checker

import (
	"math/bits"
)

// HashWords returns a hash of a and b that is the same in every process.
func HashWords(a, b uint64) uint64 {
	const firstMultiplier, secondMultiplier = 0x9e3779b97f4a7c15, 0xd6e8feb86659fd93
	high, low := bits.Mul64(a^secondMultiplier, firstMultiplier)
	high, low = bits.Mul64(high^low^b, secondMultiplier)
	high, low = bits.Mul64(high^low, firstMultiplier)
	return high ^ low
}
