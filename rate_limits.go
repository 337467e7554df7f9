package callkernel

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/protocol/ratelimit"
)

// WithRateLimit allows the handler count permits in any period, over all instances of the service. Calls beyond that wait. They are
// spread evenly, at about 95% of the limit, which a single instance can use alone. A fault can lower the rate, but does not raise it.
//
// A permit is taken by each start of the handler or of [Method.OnAbort], retries included, and whenever the handler continues after
// [Run.Sleep], [Run.Select] or [Child.Wait]. The function of a [Do] that follows at once uses that permit, and any other takes its
// own. So an outside system sees the limit if each request has its own Do, or if a handler without steps makes one request.
// An attempt that waits for a permit is treated like one that sleeps.
//
// count is from 1 to 1,000,000,000, and period from 100 ms to 31 days. Default: none.
func WithRateLimit(count int, period time.Duration) HandlerOption {
	return func(policy *protocol.Policy) {
		policy.RateLimit = protocol.RateLimit{IsSet: true, Rate: ratelimit.Rate{Count: count, Period: period}}
	}
}

// WithSharedRateLimit is [WithRateLimit] for all methods of the service that pass the same name, count and period.
func WithSharedRateLimit(name string, count int, period time.Duration) HandlerOption {
	return func(policy *protocol.Policy) {
		WithRateLimit(count, period)(policy)
		policy.RateLimit.IsShared, policy.RateLimit.SharedName = true, name
	}
}

// RateLimitStats describes one rate limit at one instance. Its fields are:
//
//	Name                 string        // that of WithSharedRateLimit, or "SERVICE.METHOD"
//	Count                int           // the permits of the whole service in each Period
//	Period               time.Duration
//	Share                int           // the part of Count that this instance owns, and lends while it has no use for it
//	WaitingRuns          int           // runs that wait here for a permit or a slot; further calls wait at their callers
//	IssuedPermits        uint64
//	BorrowedPermits      uint64        // those of IssuedPermits that other instances own
//	CanBorrow            bool          // false before database format 8
//	UnconfirmedInstances []string      // Share does not grow until these have confirmed the list of instances
type RateLimitStats = base.RateLimitStats
