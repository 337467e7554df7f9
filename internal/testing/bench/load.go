package bench

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// load describes the calls that one instance makes. The zero value makes none.
type load struct {
	// Seed differs between instances.
	Seed uint64
	// Services are called with equal probability.
	Services []string
	// Concurrency is the number of closed loops, each with one call at a time.
	Concurrency int
	// CallsPerSecond is the rate of an open loop with Poisson arrivals.
	CallsPerSecond float64
	// CancelFraction of the calls get a cancel request in a second transaction.
	CancelFraction float64
}

// plannedCall is one call of a load.
type plannedCall struct {
	// token is unique among the calls of all instances.
	token               uint64
	service, routingKey string
	// owner is the instance of service that owns routingKey.
	owner       string
	payload     []byte
	isCancelled bool
}

// loadRunner applies a load to a system and measures the calls of one time window.
type loadRunner struct {
	load      load
	slices    timeSlices
	system    system
	directory *directory.Snapshot
	// The load runs from its start to windowEnd. The time before windowStart is the warm-up.
	windowStart, windowEnd time.Time

	callCount atomic.Uint64

	// mutex guards the fields below.
	mutex sync.Mutex
	// finishedCount counts the calls that ended within the window.
	finishedCount int64
	// latency covers the calls that were scheduled within the window, however late they ended.
	latency histogram.Histogram
}

// run returns once every call has ended, or with the first error.
func (r *loadRunner) run(ctx context.Context, start time.Time) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range r.load.Concurrency {
		planCall := r.newPlanner(uint64(index))
		group.Go(func() (err error) {
			for now := r.slices.waitUntilActive(); err == nil && now.Before(r.windowEnd); now = r.slices.waitUntilActive() {
				err = r.measureCall(ctx, planCall(), now)
			}
			return err
		})
	}
	if r.load.CallsPerSecond > 0 {
		r.runOpenLoop(ctx, group, start)
	}
	return group.Wait()
}

// runOpenLoop starts each call at its scheduled time on a new goroutine, as a server would.
func (r *loadRunner) runOpenLoop(ctx context.Context, group *errgroup.Group, start time.Time) {
	planCall := r.newPlanner(uint64(r.load.Concurrency))
	schedule := workload.Schedule{{Duration: r.windowEnd.Sub(start), Rate: r.load.CallsPerSecond}}
	for offset := range schedule.Arrivals(r.load.Seed, 1) {
		scheduledAt := start.Add(offset)
		time.Sleep(time.Until(scheduledAt))
		if ctx.Err() != nil {
			return
		}
		call := planCall()
		group.Go(func() error { return r.measureCall(ctx, call, scheduledAt) })
	}
}

// newPlanner returns a source of calls for one goroutine. Each stream gives different calls.
func (r *loadRunner) newPlanner(stream uint64) func() plannedCall {
	random := rand.New(rand.NewPCG(r.load.Seed, stream))
	keys := rand.NewZipf(random, keyExponent, 1, keyCount-1)
	return func() plannedCall {
		const counterBits = 36
		call := plannedCall{
			token:       r.load.Seed<<counterBits | r.callCount.Add(1),
			service:     r.load.Services[random.IntN(len(r.load.Services))],
			routingKey:  strconv.FormatUint(keys.Uint64(), 10),
			payload:     make([]byte, 0, payloadBytes),
			isCancelled: random.Float64() < r.load.CancelFraction,
		}
		call.owner, _ = r.directory.GetOwner(call.service, directory.GetShard(call.routingKey))
		for len(call.payload) < payloadBytes {
			call.payload = binary.LittleEndian.AppendUint64(call.payload, random.Uint64())
		}
		return call
	}
}

func (r *loadRunner) measureCall(ctx context.Context, call plannedCall, scheduledAt time.Time) error {
	if err := r.system.executeCall(ctx, call); err != nil {
		return err
	}
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isInWindow(now) {
		r.finishedCount++
	}
	if r.isInWindow(scheduledAt) {
		r.latency.Record(now.Sub(scheduledAt))
	}
	return nil
}

func (r *loadRunner) isInWindow(instant time.Time) bool {
	return !instant.Before(r.windowStart) && instant.Before(r.windowEnd)
}
