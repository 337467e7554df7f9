package workload

import (
	"fmt"
	"math/rand/v2"
	"reflect"
)

const (
	maxKeyCount = 1e12
	maxKeySkew  = 10
	maxFanOut   = 1000
	maxBulkSize = 100_000
)

// Probability is a number between 0 and 1.
type Probability float64

// Validate checks the range.
func (p *Probability) Validate() error {
	if !areInRange(1, float64(*p)) {
		return fmt.Errorf("probability %v is not between 0 and 1", *p)
	}
	return nil
}

// CancelWeights holds the relative frequency of each moment at which a call is cancelled. If all
// are 0, every cancel is near the finish.
type CancelWeights struct {
	InTransaction float64 `json:"in_transaction,omitzero" yaml:"in_transaction"`
	AfterCommit   float64 `json:"after_commit,omitzero" yaml:"after_commit"`
	NearFinish    float64 `json:"near_finish,omitzero" yaml:"near_finish"`
	AfterFinish   float64 `json:"after_finish,omitzero" yaml:"after_finish"`
}

// Mix describes the plans of a [Generator]. The zero value gives short calls with minimal payloads.
type Mix struct {
	// Keys is the number of routing and ordering keys. Default: 10,000.
	Keys int `json:"keys,omitzero" yaml:"keys"`
	// KeySkew is the Zipf exponent of the keys. 0 is uniform.
	KeySkew float64 `json:"key_skew,omitzero" yaml:"key_skew"`

	RequestBytes  Distribution `json:"request_bytes,omitzero" yaml:"request_bytes"`
	ResponseBytes Distribution `json:"response_bytes,omitzero" yaml:"response_bytes"`
	// The durations of a long handler's work, a durable sleep, a delay, a deadline and a timer.
	HandlerMS Distribution `json:"handler_ms,omitzero" yaml:"handler_ms"`
	SleepMS   Distribution `json:"sleep_ms,omitzero" yaml:"sleep_ms"`
	DelayMS   Distribution `json:"delay_ms,omitzero" yaml:"delay_ms"`
	TimeoutMS Distribution `json:"timeout_ms,omitzero" yaml:"timeout_ms"`
	TimerMS   Distribution `json:"timer_ms,omitzero" yaml:"timer_ms"`
	// FanOut is the largest number of children of a call. Default: 1.
	FanOut int `json:"fan_out,omitzero" yaml:"fan_out"`
	// BulkSize is the number of calls in a bulk plan. Default: 16.
	BulkSize int `json:"bulk_size,omitzero" yaml:"bulk_size"`

	// These are shares of all calls. Long ones have a long handler, and Ordered ones an ordering key. Abort rolls back the handler's whole
	// batch, and Exit ends its process. Forbidden calls lack permission, and the hooks of HookError fail at first.
	Long           Probability `json:"long,omitzero" yaml:"long"`
	Ordered        Probability `json:"ordered,omitzero" yaml:"ordered"`
	Delay          Probability `json:"delay,omitzero" yaml:"delay"`
	Deadline       Probability `json:"deadline,omitzero" yaml:"deadline"`
	Metadata       Probability `json:"metadata,omitzero" yaml:"metadata"`
	PermanentError Probability `json:"permanent_error,omitzero" yaml:"permanent_error"`
	TransientError Probability `json:"transient_error,omitzero" yaml:"transient_error"`
	Panic          Probability `json:"panic,omitzero" yaml:"panic"`
	Abort          Probability `json:"abort,omitzero" yaml:"abort"`
	Exit           Probability `json:"exit,omitzero" yaml:"exit"`
	Forbidden      Probability `json:"forbidden,omitzero" yaml:"forbidden"`
	HookError      Probability `json:"hook_error,omitzero" yaml:"hook_error"`

	// OrderedChildren is the share of children that have an ordering key. Their order is not checked,
	// since they can overtake an ancestor.
	OrderedChildren Probability `json:"ordered_children,omitzero" yaml:"ordered_children"`

	// RetriesExhausted is the share of transient errors, panics, aborts and attempt timeouts that
	// recur in every attempt.
	RetriesExhausted Probability `json:"retries_exhausted,omitzero" yaml:"retries_exhausted"`

	// These are shares of long calls: those that save steps, report progress, sleep durably, disable cancels, ignore a cancel, time out, or
	// have children.
	Steps          Probability `json:"steps,omitzero" yaml:"steps"`
	Progress       Probability `json:"progress,omitzero" yaml:"progress"`
	Sleep          Probability `json:"sleep,omitzero" yaml:"sleep"`
	DisableCancel  Probability `json:"disable_cancel,omitzero" yaml:"disable_cancel"`
	IgnoreContext  Probability `json:"ignore_context,omitzero" yaml:"ignore_context"`
	AttemptTimeout Probability `json:"attempt_timeout,omitzero" yaml:"attempt_timeout"`
	Children       Probability `json:"children,omitzero" yaml:"children"`
	// Detached is a share of children.
	Detached Probability `json:"detached,omitzero" yaml:"detached"`

	// These are shares of plans. Rollback first rolls the transaction back, and Resubmit submits it again with an idempotency key. FollowUp
	// makes a second call to the same instance, and Watch watches the status revisions. Bulk makes, and cancels, BulkSize calls in one
	// transaction.
	Rollback Probability `json:"rollback,omitzero" yaml:"rollback"`
	Resubmit Probability `json:"resubmit,omitzero" yaml:"resubmit"`
	Timer    Probability `json:"timer,omitzero" yaml:"timer"`
	FollowUp Probability `json:"follow_up,omitzero" yaml:"follow_up"`
	Watch    Probability `json:"watch,omitzero" yaml:"watch"`
	Bulk     Probability `json:"bulk,omitzero" yaml:"bulk"`
	Cancel   Probability `json:"cancel,omitzero" yaml:"cancel"`

	// CancelRepeat is the share of cancels that are repeated.
	CancelRepeat Probability   `json:"cancel_repeat,omitzero" yaml:"cancel_repeat"`
	CancelTiming CancelWeights `json:"cancel_timing,omitzero" yaml:"cancel_timing"`
	// CancelJitterMS is how far before or after the end of the handler a cancel near the finish is.
	CancelJitterMS float64 `json:"cancel_jitter_ms,omitzero" yaml:"cancel_jitter_ms"`
}

// Validate returns an error that names the first invalid field by its YAML key.
func (m Mix) Validate() error {
	for field, value := range reflect.ValueOf(&m).Elem().Fields() {
		if validator, ok := reflect.TypeAssert[interface{ Validate() error }](value.Addr()); ok {
			if err := validator.Validate(); err != nil {
				return fmt.Errorf("%s: %w", field.Tag.Get("yaml"), err)
			}
		}
	}
	weights := m.CancelTiming
	for _, bound := range []struct {
		key    string
		limit  float64
		values []float64
	}{
		{"keys", maxKeyCount, []float64{float64(m.Keys)}},
		{"key_skew", maxKeySkew, []float64{m.KeySkew}},
		{"fan_out", maxFanOut, []float64{float64(m.FanOut)}},
		{"bulk_size", maxBulkSize, []float64{float64(m.BulkSize)}},
		{"cancel_jitter_ms", maxDistributionValue, []float64{m.CancelJitterMS}},
		{"cancel_timing", maxDistributionValue, []float64{weights.InTransaction, weights.AfterCommit, weights.NearFinish, weights.AfterFinish}},
	} {
		if !areInRange(bound.limit, bound.values...) {
			return fmt.Errorf("%s: %v is not between 0 and %g", bound.key, bound.values, bound.limit)
		}
	}
	return nil
}

// DrawMix returns a random Mix in which each feature is either absent or common. Such runs reach
// states that a run with every feature rarely does.
func DrawMix(random *rand.Rand) Mix {
	drawShare := func(limit float64) Probability {
		if random.IntN(2) == 0 {
			return 0
		}
		return Probability(limit * random.Float64())
	}
	drawTimes := func() Distribution {
		return Distribution{Median: float64(int(1) << random.IntN(9)), Sigma: 1, Max: 5000}
	}
	drawSizes := func() Distribution {
		return Distribution{Median: float64(int(32) << random.IntN(5)), Sigma: 1, Max: 4096}
	}
	return Mix{
		Keys: 1 << random.IntN(8), KeySkew: 2 * random.Float64(), RequestBytes: drawSizes(), ResponseBytes: drawSizes(),
		HandlerMS: drawTimes(), SleepMS: drawTimes(), DelayMS: drawTimes(), TimeoutMS: drawTimes(), TimerMS: drawTimes(),
		FanOut: 1 + random.IntN(3), BulkSize: 2 + random.IntN(6),

		Long: Probability(random.IntN(5)) / 4, Ordered: drawShare(0.5), Delay: drawShare(0.2), Deadline: drawShare(0.3), Metadata: drawShare(0.3),
		PermanentError: drawShare(0.2), TransientError: drawShare(0.3), Panic: drawShare(0.1), Abort: drawShare(0.1),
		Exit: drawShare(1) * drawShare(0.05), Forbidden: drawShare(0.05), HookError: drawShare(0.2), RetriesExhausted: drawShare(0.2),

		Steps: drawShare(0.5), Progress: drawShare(0.5), Sleep: drawShare(0.5), DisableCancel: drawShare(0.4), IgnoreContext: drawShare(0.5),
		AttemptTimeout: drawShare(0.2), Children: drawShare(0.5), Detached: drawShare(0.4),

		Rollback: drawShare(0.2), Resubmit: drawShare(0.3), Timer: drawShare(0.3), FollowUp: drawShare(0.3),
		Watch: Probability(random.Float64()), Bulk: drawShare(0.1), Cancel: Probability(random.IntN(4)) / 6, CancelRepeat: drawShare(0.5),
		CancelTiming:   CancelWeights{random.Float64(), random.Float64(), 2 * random.Float64(), random.Float64()},
		CancelJitterMS: 10 * random.Float64(),
	}
}
