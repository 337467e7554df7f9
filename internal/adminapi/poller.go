package adminapi

import (
	"context"
	"sync"
	"time"
)

// fetchTimeout ends a fetch that has no timeout of its own, such as that of a kernel whose writer is blocked.
const fetchTimeout = 2 * time.Minute

// poller shares one request among its callers, and keeps the latest result. At most one fetch is in flight, and it
// outlives the caller that started it, so a target that hangs gets one request however often it is polled.
type poller[Result any] struct {
	mutex  sync.Mutex
	latest sample[Result]
	// fetchDone is nil unless a fetch is in flight, which began at fetchStart.
	fetchDone  chan struct{}
	fetchStart time.Time
}

// sample is the outcome of a fetch. time is zero before the first has ended.
type sample[Result any] struct {
	result Result
	err    error
	time   time.Time
	// fetchDuration is how long the fetch took. A failure does not lower it, since fetch may return a cached timeout at once.
	fetchDuration time.Duration
	// isStale says that a newer fetch has not ended in time.
	isStale bool
}

// pollLimits bounds the age of a sample that needs no fetch, and the wait for a fetch, counted from its start.
type pollLimits struct {
	maxAge, maxWait time.Duration
	// skipsLateTarget omits the wait if the previous fetch took longer than maxWait.
	skipsLateTarget bool
}

func (p *poller[Result]) getSample(ctx context.Context, limits pollLimits, fetch func(context.Context) (Result, error)) sample[Result] {
	p.mutex.Lock()
	if p.fetchDone == nil && time.Since(p.latest.time) < limits.maxAge {
		defer p.mutex.Unlock()
		return p.latest
	}
	if p.fetchDone == nil {
		p.fetchDone, p.fetchStart = make(chan struct{}), time.Now()
		go p.runFetch(context.WithoutCancel(ctx), fetch)
	}
	done, deadline := p.fetchDone, p.fetchStart.Add(limits.maxWait)
	if limits.skipsLateTarget && p.latest.fetchDuration > limits.maxWait {
		deadline = p.fetchStart
	}
	p.mutex.Unlock()

	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case <-done:
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	latest := p.latest
	latest.isStale = p.fetchDone == done
	return latest
}

func (p *poller[Result]) runFetch(ctx context.Context, fetch func(context.Context) (Result, error)) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	result, err := fetch(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.fetchDone)
	duration := time.Since(p.fetchStart)
	if err != nil {
		duration = max(duration, p.latest.fetchDuration)
	}
	p.latest, p.fetchDone = sample[Result]{result: result, err: err, time: time.Now(), fetchDuration: duration}, nil
}

// getResult waits for a result that is at most maxAge old.
func (p *poller[Result]) getResult(ctx context.Context, maxAge time.Duration, fetch func(context.Context) (Result, error)) (result Result, _ error) {
	latest := p.getSample(ctx, pollLimits{maxAge: maxAge, maxWait: fetchTimeout}, fetch)
	if latest.isStale {
		return result, errNoResponse
	}
	return latest.result, latest.err
}

// cache holds a value per key, for as long as the key is in use.
type cache[Key comparable, Value any] struct {
	mutex   sync.Mutex
	entries map[Key]*cacheEntry[Value]
	sweptAt time.Time
}

type cacheEntry[Value any] struct {
	value  Value
	usedAt time.Time
}

// getValue returns the value of key, which is zero at first. It drops unused values, since nodes come and go.
func (c *cache[Key, Value]) getValue(key Key) *Value {
	const unusedTimeout = 10 * time.Minute
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if now.Sub(c.sweptAt) > unusedTimeout {
		used := map[Key]*cacheEntry[Value]{}
		for key, entry := range c.entries {
			if now.Sub(entry.usedAt) <= unusedTimeout {
				used[key] = entry
			}
		}
		c.entries, c.sweptAt = used, now
	}
	if c.entries[key] == nil {
		c.entries[key] = new(cacheEntry[Value])
	}
	c.entries[key].usedAt = now
	return &c.entries[key].value
}
