package main

import (
	"slices"
	"strings"
	"time"
)

const (
	maxStartTime = time.Second
	// maxBacklogTurns is "about one call": one that has its permit or slot already, one for each further slot, and the backlog's own turn.
	maxBacklogTurns = exportConcurrencyLimit + 1
	// maxDeliveryTime allows for the way of an accepted call to its callee.
	maxDeliveryTime = 200 * time.Millisecond
)

// listArrivals returns the sorted times at which the provider received the rate-limited requests that isCounted accepts.
func (c *checker) listArrivals(isCounted func(providerRequest) bool) (times []time.Time) {
	for _, r := range c.ProviderRequests {
		if (r.Method == chargeMethod.String() || r.Method == refundMethod.String()) && isCounted(r) {
			times = append(times, r.ReceivedAt)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

func acceptAll(providerRequest) bool { return true }

// countPerWindow returns the number of arrivals in the period after each arrival or the phase's start, which has the extremes of all periods.
// The period includes its start, so the fewest of any period is one less than the lowest count.
func countPerWindow(arrivals []time.Time, phase ratePhase) (starts []time.Time, counts []int) {
	for index, start := range arrivals {
		if end := start.Add(phase.RatePeriod); phase.containsTime(start) && phase.containsTime(end) {
			endIndex, _ := slices.BinarySearchFunc(arrivals, end, time.Time.Compare)
			starts, counts = append(starts, start), append(counts, endIndex-index)
		}
	}
	return starts, counts
}

func checkRateLimit(c *checker) {
	// The manual exempts the request of a process that is frozen just before it sends.
	timely := c.listArrivals(func(r providerRequest) bool {
		return !slices.ContainsFunc(c.Faults, func(f fault) bool {
			return f.Kind == faultFreeze && f.Node == r.Node &&
				r.SentAt.Before(f.Start.Add(maxDeliveryTime)) && r.ReceivedAt.After(f.Start.Add(maxDeliveryTime))
		})
	})
	for _, phase := range c.RatePhases {
		starts, counts := countPerWindow(timely, phase)
		for index, count := range counts {
			c.assertTrue(count <= phase.Limit, "%s: %d requests from %s on", phase, count, formatTime(starts[index]))
		}
		if _, counts := countPerWindow(c.listArrivals(acceptAll), phase); len(counts) > 0 {
			c.addFigure("%s: fewest %d, mean %.1f, most %d", phase, slices.Min(counts)-1,
				float64(len(counts))*float64(phase.RatePeriod)/float64(phase.End.Sub(phase.Start)-phase.RatePeriod), slices.Max(counts))
		}
	}
	c.addStartTimeFigures(loadFaults)
}

func checkRateUse(c *checker) {
	for _, phase := range c.RatePhases {
		if phase.Load == loadSteady && c.HasHotInstance {
			starts, counts := countPerWindow(c.listArrivals(acceptAll), phase)
			for index, count := range counts {
				c.assertTrue((count-1)*10 >= phase.Limit*9, "%s: %d requests after %s", phase, count-1, formatTime(starts[index]))
			}
		}
	}
}

// listProbes returns the probes of the phases with load.
func (c *checker) listProbes(load loadKind) []*call {
	return slices.DeleteFunc(slices.Clone(c.Calls), func(call *call) bool {
		return call.Probe == "" || !slices.ContainsFunc(c.RatePhases, func(p ratePhase) bool { return p.Load == load && p.containsTime(call.SentAt) })
	})
}

// getStartTime counts from a client's first request, so it includes the failovers of both services.
func (c *checker) getStartTime(probe *call) time.Duration {
	return c.firstRequests[probe.Request.Key].ReceivedAt.Sub(probe.SentAt).Round(time.Millisecond)
}

func (c *checker) addStartTimeFigures(load loadKind) {
	for _, kind := range []probeKind{probeUrgent, probeTenant} {
		var times []time.Duration
		for _, probe := range c.listProbes(load) {
			if probe.Probe == kind {
				times = append(times, c.getStartTime(probe))
			}
		}
		if slices.Sort(times); len(times) > 0 {
			c.addFigure("%s, start of %s: median %v, slowest %v of %d", load, kind, times[len(times)/2], times[len(times)-1], len(times))
		}
	}
}

func newStartTimeCheck(load loadKind) func(*checker) {
	return func(c *checker) {
		for _, probe := range c.listProbes(load) {
			elapsed := c.getStartTime(probe)
			c.assertTrue(elapsed <= maxStartTime, "%s %s of %s started after %v", probe.Probe, probe.ID, formatTime(probe.SentAt), elapsed)
		}
		c.addStartTimeFigures(load)
	}
}

func checkTurns(c *checker) {
	mostTurns := map[string]int{}
	for _, call := range c.listProbes(loadTenants) {
		first, turnCount := c.firstRequests[call.Request.Key], 0
		wait := period{call.AcceptedAt.Add(maxDeliveryTime), first.SentAt}
		for _, r := range c.ProviderRequests {
			isOfBacklog := strings.Contains(r.Key, "/")
			turnCount += countIf(isOfBacklog && r.Method == first.Method && r.Instance == first.Instance && wait.containsTime(r.SentAt))
		}
		name := call.Method + ", " + string(call.Probe)
		mostTurns[name] = max(mostTurns[name], turnCount)
		c.assertTrue(turnCount <= maxBacklogTurns, "%s %s of %s waited for %d calls of the backlog", name, call.ID, formatTime(call.SentAt), turnCount)
	}
	c.addFigure("the most calls of the backlog that started first: %v", mostTurns)
}
