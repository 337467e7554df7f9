package main

import (
	"slices"
	"strconv"
)

// isOncePerInstance says whether each instance has exactly one of effects.
func (c *checker) isOncePerInstance(effects []effect) bool {
	return len(effects) == len(c.Instances) && !slices.ContainsFunc(c.Instances, func(name string) bool {
		return !slices.ContainsFunc(effects, func(e effect) bool { return e.Instance == name })
	})
}

func checkBroadcasts(c *checker) {
	for _, b := range c.Broadcasts {
		effects := c.getEffects(b.Method, b.Key)
		hasWrongCall := len(b.Calls) != len(c.Instances) || slices.ContainsFunc(b.Calls, func(call callResponse) bool {
			return !slices.ContainsFunc(effects, func(e effect) bool { return e.Instance == call.Instance && e.Sequence == call.Response.Sequence })
		})
		c.assertTrue(b.State == stateDone && c.isOncePerInstance(effects) && !hasWrongCall, "%+v has the effects %+v", b, effects)
	}
}

func checkSchedules(c *checker) {
	for second := c.Schedules.Start.Unix(); second < c.Schedules.End.Unix(); second++ {
		key := strconv.FormatInt(second, 10)
		serviceTicks, instanceTicks := c.getEffects(kindServiceTick, key), c.getEffects(kindInstanceTick, key)
		c.assertTrue(len(serviceTicks) == 1, "the service's tick %s has the effects %+v", key, serviceTicks)
		c.assertTrue(c.isOncePerInstance(instanceTicks), "the instances' tick %s has the effects %+v", key, instanceTicks)
	}
}
