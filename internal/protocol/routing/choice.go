// Package routing holds what a caller knows about where its unbound calls can go: the order in which it prefers the
// instances of a service, their load, and the queues of the calls that wait on its disk.
package routing

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

const (
	// negligibleLatency is the latency up to which callees count as equal, and take turns.
	negligibleLatency = 5 * time.Millisecond
	// An open call weighs as much as this latency. A long one can hold the callee's last concurrency slot.
	latencyPerShortCall = time.Millisecond
	latencyPerLongCall  = 5 * time.Millisecond
	// latencyPerRetryingCall diverts calls from a callee whose handler fails, which answers quickly and returns their credit.
	latencyPerRetryingCall = 5 * time.Millisecond
	// sameHostAdvantage favors a callee that costs no network packets. It is less than latencyPerLongCall,
	// so that a long call prefers an idle callee on any host.
	sameHostAdvantage = 4 * time.Millisecond
	// On saturated hosts, the estimates of equal callees differ by much more. The advantage is then 1/sameHostDivisor of the writer's latency.
	sameHostDivisor = 3
	// latencyHalfLife ages an estimate, so that a callee that was slow is tried again.
	latencyHalfLife = 4 * time.Second
	// latencySmoothingFactor is the inverse weight of a new sample.
	latencySmoothingFactor = 4
)

// Rankings orders the instances of each service for one caller and one directory.
type Rankings struct {
	self       string
	directory  *directory.Snapshot
	subsetSize int
	byService  map[string][]string
}

// NewRankings returns the rankings of the caller self, which prefers subsetSize instances of each service.
func NewRankings(self string, snapshot *directory.Snapshot, subsetSize int) Rankings {
	return Rankings{self: self, directory: snapshot, subsetSize: subsetSize, byService: map[string][]string{}}
}

// Get returns the instances of service in a stable order of preference. The subset includes an instance on the
// caller's host, if there is one.
func (r *Rankings) Get(service string) []string {
	ranking, ok := r.byService[service]
	if !ok {
		ranking = directory.Rank(r.self, r.directory.ListServiceNames(service))
		if index, last := slices.IndexFunc(ranking, r.IsOnSameHost), r.subsetSize-1; index > last {
			ranking[last], ranking[index] = ranking[index], ranking[last]
		}
		r.byService[service] = ranking
	}
	return ranking
}

// IsOnSameHost reports whether the instance name shares the caller's host.
func (r *Rankings) IsOnSameHost(name string) bool { return r.directory.AreOnSameHost(r.self, name) }

// Latency is a moving average of the time from a call message to its first status. It reacts quickly, because a
// slow callee gets few calls from which to learn. The zero value has no sample.
type Latency struct {
	mean, sampledAt time.Duration
}

// addSample replaces an aged estimate, so that one call suffices to try a callee again.
func (l *Latency) addSample(now, sample time.Duration) {
	if now-l.sampledAt >= latencyHalfLife {
		l.mean = sample
	}
	l.mean, l.sampledAt = l.mean+(sample-l.mean)/latencySmoothingFactor, now
}

func (l *Latency) getMean(now time.Duration) time.Duration {
	return l.mean >> ((now - l.sampledAt) / latencyHalfLife)
}

// Callee describes one instance that could take a call of a method.
type Callee struct {
	// WriterLatency comes from the short handlers of all methods, and MethodLatency from this method's long handler.
	WriterLatency, MethodLatency *Latency
	IsOnSameHost                 bool
	// UnstartedCalls counts the calls of the method. OpenCalls and RetryingCalls count those of all methods.
	UnstartedCalls, OpenCalls, RetryingCalls int
}

// Balancer chooses the callee for the calls of one method that have no routing key. The zero value is ready for use.
type Balancer struct {
	// rotation breaks ties between equally loaded instances.
	rotation int
	// isLong says that a callee has reported a running attempt, so the handler is a long one.
	isLong bool
	// prefersSameHostUntil is latencyHalfLife after the latest first status of a call, from any callee.
	prefersSameHostUntil time.Duration
}

// IsLong reports whether the method is known to have a long handler.
func (b *Balancer) IsLong() bool { return b.isLong }

// NoteFirstStatus takes whether the first status of a call reports a running attempt.
func (b *Balancer) NoteFirstStatus(now time.Duration, reportsStart bool) {
	b.isLong, b.prefersSameHostUntil = b.isLong || reportsStart, now+latencyHalfLife
}

// AddSample takes the time from a call to its first status. For a long handler, up to startReportDelay of that is
// no sign of load: the callee holds back some reports and not others.
func (b *Balancer) AddSample(callee Callee, now, sample, startReportDelay time.Duration) {
	if b.isLong {
		callee.MethodLatency.addSample(now, max(sample-startReportDelay, 0))
	} else {
		callee.WriterLatency.addSample(now, sample)
	}
}

// Choose returns the index of the least loaded of count callees, or -1. getCallee returns false for one without credit.
func (b *Balancer) Choose(now time.Duration, count int, getCallee func(index int) (Callee, bool)) int {
	b.rotation++
	best, bestLoad := -1, time.Duration(0)
	for offset := range count {
		index := (offset + b.rotation) % count
		if callee, hasCredit := getCallee(index); hasCredit {
			if load := b.getLoad(callee, now); best < 0 || load < bestLoad {
				best, bestLoad = index, load
			}
		}
	}
	return best
}

// getLoad does not rely on open calls alone: most callers have none at a callee, however many others saturate it.
func (b *Balancer) getLoad(callee Callee, now time.Duration) time.Duration {
	load := max(callee.WriterLatency.getMean(now)+callee.MethodLatency.getMean(now), negligibleLatency)
	// Infrequent callers have no current estimate, and would all choose the callee on their host, however long its queue is.
	if callee.IsOnSameHost && now < b.prefersSameHostUntil {
		load -= max(sameHostAdvantage, callee.WriterLatency.getMean(now)/sameHostDivisor)
	}
	if b.isLong {
		return load + time.Duration(callee.OpenCalls+callee.UnstartedCalls)*latencyPerLongCall
	}
	return load + time.Duration(callee.UnstartedCalls)*latencyPerShortCall + time.Duration(callee.RetryingCalls)*latencyPerRetryingCall
}
