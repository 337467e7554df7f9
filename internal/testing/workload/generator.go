package workload

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"
)

const (
	defaultKeyCount = 10_000
	defaultBulkSize = 16
	// maxChildDepth allows children and grandchildren.
	maxChildDepth = 2
	// maxRepeatCount bounds the steps, progress reports, failed attempts and repeated requests of a call.
	maxRepeatCount = 2
)

// Target is a service that a Generator calls.
type Target struct {
	Service string
	// Weight is the service's relative share of the calls. It is positive.
	Weight float64
	// Keyed gives each call a routing key.
	Keyed bool
}

// Generator draws plans from a Mix. It is not safe for concurrent use.
type Generator struct {
	mix     Mix
	targets []Target
	random  *rand.Rand
}

// NewGenerator returns a Generator. Tokens derive from seed, so it must differ between all
// instances and processes of a run.
func NewGenerator(mix Mix, targets []Target, seed uint64) (*Generator, error) {
	if len(targets) == 0 {
		return nil, errors.New("targets is empty")
	}
	if err := mix.Validate(); err != nil {
		return nil, err
	}
	mix.Keys, mix.BulkSize, mix.FanOut = cmp.Or(mix.Keys, defaultKeyCount), cmp.Or(mix.BulkSize, defaultBulkSize), cmp.Or(mix.FanOut, 1)
	return &Generator{mix: mix, targets: targets, random: rand.New(rand.NewPCG(seed, 1))}, nil
}

// NextPlan returns the next plan, without a ScheduledAt.
func (g *Generator) NextPlan() Plan {
	plan := Plan{
		Call:          g.drawCall(0),
		Token:         max(1, g.random.Uint64()),
		Rollbacks:     g.drawCount(g.mix.Rollback),
		Resubmissions: g.drawCount(g.mix.Resubmit),
		FollowsUp:     g.drawBool(g.mix.FollowUp),
	}
	if g.drawBool(g.mix.Ordered) {
		plan.OrderingKey = cmp.Or(plan.RoutingKey, g.drawKey())
	}
	if g.drawBool(g.mix.Watch) {
		plan.Observation = ObserveRevisions
	}
	if g.drawBool(g.mix.Bulk) {
		plan.Copies = g.mix.BulkSize - 1
	}
	if g.drawBool(g.mix.Timer) {
		plan.Timer.Delay = max(1, g.mix.TimerMS.drawDuration(g.random))
		// The cancel is absent, early, at the moment of firing, or late.
		plan.Timer.CancelDelay = plan.Timer.Delay * time.Duration(g.random.IntN(4)) / 2
	}
	if g.drawBool(g.mix.Cancel) {
		plan.Cancel = g.drawCancel(&plan.Call)
	}
	return plan
}

func (g *Generator) drawCall(depth int) Call {
	target := g.targets[drawIndex(g.random, len(g.targets), func(index int) float64 { return g.targets[index].Weight })]
	call := Call{
		Service:       target.Service,
		RequestBytes:  int(g.mix.RequestBytes.drawValue(g.random)),
		SendsMetadata: g.drawBool(g.mix.Metadata),
		Detached:      depth > 0 && g.drawBool(g.mix.Detached),
		Behavior:      Behavior{ResponseBytes: int(g.mix.ResponseBytes.drawValue(g.random)), HookFailures: g.drawCount(g.mix.HookError)},
	}
	if target.Keyed {
		call.RoutingKey = g.drawKey()
	}
	if depth > 0 && g.drawBool(g.mix.OrderedChildren) {
		call.OrderingKey = cmp.Or(call.RoutingKey, g.drawKey())
	}
	if g.drawBool(g.mix.Delay) {
		call.Delay = g.mix.DelayMS.drawDuration(g.random)
	}
	if g.drawBool(g.mix.Deadline) {
		call.Timeout = g.mix.TimeoutMS.drawDuration(g.random)
	}
	g.drawFailure(&call.Behavior)
	if g.drawBool(g.mix.Forbidden) {
		call.Method = MethodForbidden
	} else if g.drawBool(g.mix.Long) {
		g.drawLongBehavior(&call, depth)
	}
	return call
}

func (g *Generator) drawFailure(behavior *Behavior) {
	switch {
	case g.drawBool(g.mix.PermanentError):
		behavior.Failure = FailurePermanent
	case g.drawBool(g.mix.Exit):
		behavior.Failure = FailureExit
	case g.drawBool(g.mix.TransientError):
		g.setRetriedFailure(behavior, FailureTransient)
	case g.drawBool(g.mix.Panic):
		g.setRetriedFailure(behavior, FailurePanic)
	case g.drawBool(g.mix.Abort):
		g.setRetriedFailure(behavior, FailureAbort)
	}
}

func (g *Generator) setRetriedFailure(behavior *Behavior, failure Failure) {
	behavior.Failure, behavior.FailedAttempts = failure, g.drawCount(1-g.mix.RetriesExhausted)
}

func (g *Generator) drawLongBehavior(call *Call, depth int) {
	behavior := &call.Behavior
	call.Method = MethodLong
	if g.drawBool(g.mix.AttemptTimeout) {
		call.Method = MethodTimed
		g.setRetriedFailure(behavior, FailureTimeout)
	}
	behavior.Duration = g.mix.HandlerMS.drawDuration(g.random)
	behavior.Steps, behavior.ProgressReports = g.drawCount(g.mix.Steps), g.drawCount(g.mix.Progress)
	behavior.IgnoresContext = g.drawBool(g.mix.IgnoreContext)
	if g.drawBool(g.mix.Sleep) {
		behavior.Sleep = g.mix.SleepMS.drawDuration(g.random)
	}
	// After DisableCancel, a failure that is not permanent is retried for ever.
	alwaysEnds := call.Method == MethodLong && (behavior.Failure <= FailurePermanent || behavior.FailedAttempts > 0)
	behavior.DisablesCancel = alwaysEnds && g.drawBool(g.mix.DisableCancel)
	if depth < maxChildDepth && g.drawBool(g.mix.Children) {
		for range 1 + g.random.IntN(g.mix.FanOut) {
			behavior.Children = append(behavior.Children, g.drawCall(depth+1))
		}
	}
}

func (g *Generator) drawCancel(call *Call) Cancel {
	jitter := convertMilliseconds(g.mix.CancelJitterMS * (2*g.random.Float64() - 1))
	choices := [...]struct {
		weight float64
		cancel Cancel
	}{
		{g.mix.CancelTiming.InTransaction, Cancel{Timing: CancelInTransaction}},
		{g.mix.CancelTiming.AfterCommit, Cancel{Timing: CancelAfterDelay}},
		{g.mix.CancelTiming.AfterFinish, Cancel{Timing: CancelAfterFinish}},
		{g.mix.CancelTiming.NearFinish, Cancel{Timing: CancelAfterDelay, Delay: max(0, call.Delay+call.Behavior.Sleep+call.Behavior.Duration+jitter)}},
	}
	cancel := choices[drawIndex(g.random, len(choices), func(index int) float64 { return choices[index].weight })].cancel
	cancel.Repeats = g.drawCount(g.mix.CancelRepeat)
	return cancel
}

func (g *Generator) drawKey() string {
	return "key-" + strconv.Itoa(drawZipfRank(g.random, g.mix.Keys, g.mix.KeySkew))
}

func (g *Generator) drawBool(probability Probability) bool {
	return probability > 0 && g.random.Float64() < float64(probability)
}

// drawCount returns 1 to maxRepeatCount with probability, and otherwise 0.
func (g *Generator) drawCount(probability Probability) int {
	if !g.drawBool(probability) {
		return 0
	}
	return 1 + g.random.IntN(maxRepeatCount)
}
