package instance

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// steppedClock is a scheduler whose wall clock is off by offset nanoseconds.
type steppedClock struct {
	base.Scheduler

	offset atomic.Int64
}

func (c *steppedClock) Now() base.Instant {
	now := c.Scheduler.Now()
	now.Wall = now.Wall.Add(time.Duration(c.offset.Load()))
	return now
}

// crashTrigger kills the process when the kernel next reaches point.
type crashTrigger struct {
	point atomic.Pointer[base.CommitPoint]
}

func (t *crashTrigger) reachPoint(point base.CommitPoint) {
	if armed := t.point.Load(); armed != nil && *armed == point {
		process.KillSelf()
	}
}

func hasEvent(events []*scenario.Event, kinds ...scenario.Kind) bool {
	return slices.ContainsFunc(events, func(event *scenario.Event) bool { return slices.Contains(kinds, event.Kind) })
}

// injectFaults derives the lasting faults from the time alone, so that a restarted process gets those
// that are in force. It skips the one-time faults that were due before its launch.
//
// The network's faults begin and end on time even while the process waits for its peers. The others apply once it
// has started, since a program cannot create its tables on a full disk.
func (n *node) injectFaults(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return n.followEvents(ctx, func(_ time.Time, offset time.Duration) error {
			n.applyNetworkFaults(offset)
			return n.updateDirectory(offset)
		})
	})
	tasks.Go(func() error {
		select {
		case <-n.sampler.hasStarted:
			return n.followEvents(ctx, func(start time.Time, offset time.Duration) error { return n.applyLocalFaults(ctx, start, offset) })
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return tasks.Wait()
}

// applyLocalFaults returns errDrained once this node's instance has left.
func (n *node) applyLocalFaults(ctx context.Context, start time.Time, offset time.Duration) error {
	n.disk.applyFaults(n.events, start, offset)
	n.applyClockSteps(offset)
	if _, leavesAt := getMembership(n.events); offset >= leavesAt {
		return n.getActivation(n.Name).drainKernel(ctx)
	}
	for _, event := range n.events {
		if event.Start == offset {
			n.triggerFault(ctx, event)
		}
	}
	return nil
}

// followEvents calls apply at each offset from the start of the load at which a fault changes something here.
func (n *node) followEvents(ctx context.Context, apply func(start time.Time, offset time.Duration) error) error {
	start, err := n.waitForStartTime(ctx)
	if err != nil {
		return err
	}
	for _, offset := range n.listChangeOffsets(n.launch.Time.Sub(start)) {
		if err := process.SleepUntil(ctx, start.Add(offset)); err != nil {
			return err
		}
		if err := apply(start, offset); err != nil {
			return err
		}
	}
	return nil
}

// listChangeOffsets returns first and every later offset at which a fault changes something here.
func (n *node) listChangeOffsets(first time.Duration) []time.Duration {
	offsets := []time.Duration{first}
	for index := range n.manifest.Events {
		event := &n.manifest.Events[index]
		if event.Kind == scenario.Add || event.Kind.ScalesService() || event.UnlistAfter > 0 || slices.Contains(n.events, event) {
			offsets = append(offsets, max(event.Start, first), max(event.Start+event.UnlistAfter, first), max(event.End, first))
		}
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

func (n *node) triggerFault(ctx context.Context, event *scenario.Event) {
	switch {
	case event.Point != "":
		n.crash.point.Store(&event.Point)
	case event.Kind == scenario.Init:
		go n.repeatInit(ctx)
	case event.Kind == scenario.Replay:
		for _, opened := range n.listActivations() {
			opened.messages.ReplayCaptures(math.MaxInt)
		}
	case event.Kind == scenario.PowerLoss || event.Kind == scenario.FailedSync:
		n.disk.failNextSync(event.Kind)
	}
}

func (n *node) applyClockSteps(offset time.Duration) {
	var total time.Duration
	for _, event := range n.events {
		// A step without a length is never undone.
		if event.IsActive(offset) || event.Start == event.End && event.Start <= offset {
			total += event.Step
		}
	}
	n.clock.offset.Store(int64(total))
}
