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
// [Run.Sleep], [Run.Select] or [Child.Wait], or after a wait for another call that has outlasted its permit. The function of a [Do] that
// follows at once uses that permit, and any other takes its own.
// So an outside system sees the limit if each request has its own Do, or if a handler without steps makes one request.
// An attempt that waits for a permit is treated like one that sleeps.
//
// count is from 1 to 1,000,000,000, and period from 100 ms to 31 days. Default: none.
//
// A Do follows at once if it begins within 3% of the period. A permit stays in use until its function returns, if functions take
// less than 3% of the period on average, and otherwise for that 3%, at most 1 second. A request that reaches the outside system
// later, as from a paused process, can add to a later period.
//
// Each instance owns a share of the permits, and lends what it does not use. A share is unused while its instance is unreachable,
// and for up to two periods plus 2 seconds afterwards, or one period plus 10 seconds after a recovery. Without Service.Instances, a
// share grows only once all instances run and list the same instances, and after a change only one period plus 10 seconds later.
// Before database format 8, an instance has only its own share, which can be 0.
//
// During a rollout, the higher count applies. With another period or name, or without a limit, each instance follows its own
// release. The permits of a longer period are free again 11 seconds and one new period after the instance has started with the shorter one.
//
// A short handler can have a limit too. A child call takes a permit of its own method, and other hooks and queries take none.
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
