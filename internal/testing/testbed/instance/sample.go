package instance

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// SampleInterval is also the longest span whose counts are lost when a process is killed.
	SampleInterval = 500 * time.Millisecond
	// multiHostSampleInterval is the mean to which the interval grows where the end of the run does not
	// depend on the samples.
	multiHostSampleInterval = 10 * time.Second
	// growthInterval is longer because that measurement reads every page of the kernel's tables.
	growthInterval = 2 * time.Second
)

// Counters holds totals by name: the kernel's protocol events, and those below.
type Counters map[string]int64

// The testbed's own counters.
const (
	counterCommitted       = "client_calls_committed"
	CounterFinished        = "client_calls_finished"
	CounterCancels         = "client_cancels"
	CounterSyncs           = "syncs"
	CounterDropped         = "messages_dropped"
	CounterDelayed         = "messages_delayed"
	CounterDuplicated      = "messages_duplicated"
	CounterReordered       = "messages_reordered"
	CounterReplayed        = "messages_replayed"
	CounterReplayedCalls   = "calls_replayed"
	CounterReplaysRefused  = "replays_refused"
	CounterReplaysAnswered = "replays_answered"
	CounterReplaysRepeated = "replays_repeated"
)

// Add accumulates other.
func (c Counters) Add(other Counters) {
	for name, count := range other {
		c[name] += count
	}
}

// Sample is the state of one process. It is printed as one line of JSON.
type Sample struct {
	// StartedAfter and FirstResultAfter run from the launch until the kernel was started, and until it
	// first sent a result. Each is 0 before that.
	StartedAfter, FirstResultAfter time.Duration
	HasLoadEnded                   bool
	// OpenCalls have no final state, and include InDoubtCalls. OtherWork counts runs, pending hooks and clients.
	OpenCalls, InDoubtCalls, OtherWork int64
	Counters                           Counters
	Usage                              process.Usage
	// Footprint is set in some samples of a scenario that measures growth.
	Footprint *Footprint `json:",omitempty"`
	// StopCode is set in the last sample of a process whose kernel failed.
	StopCode base.Code `json:",omitempty"`
	// HasInjectedCheckpointFailure is set with StopCode if a checkpoint stopped the kernel after a failed_sync fault.
	HasInjectedCheckpointFailure bool `json:",omitempty"`
}

// progress holds what the tasks of an instance contribute to its samples.
type progress struct {
	output           io.Writer
	launchedAt       time.Time
	startedAfter     time.Duration
	firstResultAfter atomic.Int64
	clientCount      atomic.Int64
	hasLoadEnded     atomic.Bool
	lastSample       Sample
}

func (p *progress) observeSend(message wire.Message) {
	if status, ok := message.(*wire.Status); ok && status.State.IsFinal() && p.firstResultAfter.Load() == 0 {
		p.firstResultAfter.Store(int64(time.Since(p.launchedAt)))
	}
}

func (p *progress) writeSample(sample Sample) error {
	sample.Usage = process.GetOwnUsage()
	p.lastSample = sample
	return json.NewEncoder(p.output).Encode(sample)
}

func (p *progress) writeLastSample(cause error, hasInjectedSyncFailure bool) error {
	p.lastSample.StopCode, p.lastSample.Footprint = base.GetCode(cause), nil
	p.lastSample.HasInjectedCheckpointFailure = hasInjectedSyncFailure && errors.Is(cause, database.ErrCheckpoint)
	return p.writeSample(p.lastSample)
}

func (i *instance) countClients() int64 {
	return i.progress.clientCount.Load() + i.app.GetCounters().ActiveTasks
}

// writeSamples takes one more sample after ctx has ended. It returns the error that stops the kernel.
func (i *instance) writeSamples(ctx context.Context) error {
	var footprintTime time.Time
	for {
		isLast := ctx.Err() != nil
		sample, err := i.takeSample(context.WithoutCancel(ctx))
		hasWork := err == nil && (!sample.HasLoadEnded || sample.OtherWork > 0)
		if hasWork && i.manifest.MeasureGrowth && time.Since(footprintTime) >= growthInterval {
			footprintTime = time.Now()
			sample.Footprint, err = i.measureFootprint(context.WithoutCancel(ctx))
		}
		if err == nil {
			err = i.progress.writeSample(sample)
		}
		if err == nil && sample.InDoubtCalls > 0 {
			err = i.applyResolutions(ctx)
		}
		if err != nil || isLast {
			return err
		}
		select {
		case <-time.After(i.chooseSampleDelay()):
		case <-ctx.Done():
		case <-i.kernel.Done():
			return i.kernel.Err()
		}
	}
}

// chooseSampleDelay is random on many hosts. A host's instances start together, and would otherwise
// occupy its core with simultaneous samples. The early samples are frequent, since they time a restart.
func (i *instance) chooseSampleDelay() time.Duration {
	if i.manifest.HostCount == 1 {
		return SampleInterval
	}
	mean := min(max(time.Since(i.progress.launchedAt)/2, SampleInterval), multiHostSampleInterval)
	return mean/2 + rand.N(mean)
}

func (i *instance) takeSample(ctx context.Context) (Sample, error) {
	// Work moves from the load to clients to the kernel, so reading in that order misses none.
	sample := Sample{
		StartedAfter:     i.progress.startedAfter,
		FirstResultAfter: time.Duration(i.progress.firstResultAfter.Load()),
		HasLoadEnded:     i.progress.hasLoadEnded.Load(),
		OtherWork:        i.countClients(),
	}
	stats, err := i.kernel.GetStats(ctx)
	calls, messages := i.app.GetCounters(), i.network.GetCounters()
	sample.Counters = Counters{
		CounterCancels: calls.Cancels, CounterSyncs: int64(stats.Storage.Syncs),
		CounterDropped: messages.Dropped, CounterDelayed: messages.Delayed, CounterDuplicated: messages.Duplicated,
		CounterReordered: messages.Reordered, CounterReplayed: messages.Replayed, CounterReplayedCalls: messages.ReplayedCalls,
		CounterReplaysRefused: messages.ReplaysRefused, CounterReplaysAnswered: messages.ReplaysAnswered, CounterReplaysRepeated: messages.ReplaysRepeated,
	}
	sample.OtherWork += int64(stats.PendingHooks)
	for name, count := range stats.Events {
		sample.Counters[name] = int64(count)
	}
	for _, method := range stats.Methods {
		sample.Counters[counterCommitted] += int64(method.CallsStarted)
		sample.Counters[CounterFinished] += int64(method.CallsFinished.Done + method.CallsFinished.Failed + method.CallsFinished.Cancelled)
		sample.OpenCalls += int64(method.BacklogCalls + method.BoundCalls + method.InDoubtCalls)
		sample.InDoubtCalls += int64(method.InDoubtCalls)
		sample.OtherWork += int64(method.OpenRuns + method.FailingHooks)
	}
	maps.DeleteFunc(sample.Counters, func(_ string, count int64) bool { return count == 0 })
	return sample, err
}
