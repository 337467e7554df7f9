package world

import (
	"hash/fnv"
	"math/rand/v2"
	"time"
)

const (
	// maxSkew bounds the constant error of a clock with AddErrors, and maxStepError the part that changes once per stepInterval.
	maxSkew      = 45 * time.Second
	maxStepError = 10 * time.Second
	stepInterval = 20 * time.Second
)

// clockErrors is a function of the virtual time, so it needs no task and draws nothing from the world's generator.
type clockErrors struct {
	seed uint64
	skew time.Duration
}

// AddErrors gives the clock of the machine name a constant skew and periodic steps, in addition to its offset.
func (c *Clock) AddErrors(seed uint64, name string) {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	seed ^= hash.Sum64()
	c.errors = &clockErrors{seed: seed, skew: deriveError(seed, 0, maxSkew)}
}

// HasErrors reports whether AddErrors was called.
func (c *Clock) HasErrors() bool { return c.errors != nil }

// getError returns by how much the clock is ahead at the virtual time elapsed.
func (c *Clock) getError(elapsed time.Duration) time.Duration {
	if c.errors == nil {
		return c.offset
	}
	phase := time.Duration(c.errors.seed % uint64(stepInterval))
	return c.offset + c.errors.skew + deriveError(c.errors.seed, uint64(1+(elapsed+phase)/stepInterval), maxStepError)
}

// deriveError returns a uniform duration between -limit and limit.
func deriveError(seed, index uint64, limit time.Duration) time.Duration {
	var source rand.PCG
	source.Seed(seed, index)
	return time.Duration(source.Uint64()%uint64(2*limit)) - limit
}
