package instance

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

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

// injectFaults derives the lasting faults from the time alone, so that a restarted process gets those
// that are in force. It skips the one-time faults that were due before its launch.
func (i *instance) injectFaults(ctx context.Context, start time.Time) error {
	launchOffset := i.progress.launchedAt.Sub(start)
	for _, offset := range i.listChangeOffsets(launchOffset) {
		if err := process.SleepUntil(ctx, start.Add(offset)); err != nil {
			return err
		}
		i.applyNetworkFaults(offset)
		i.disk.applyFaults(i.events, offset)
		i.applyClockSteps(offset)
		if err := i.applyMembership(ctx, offset); err != nil {
			return err
		}
		for _, event := range i.events {
			if event.Start == offset {
				i.triggerFault(event)
			}
		}
	}
	return nil
}

// listChangeOffsets returns first and every later offset at which a fault changes something here.
func (i *instance) listChangeOffsets(first time.Duration) []time.Duration {
	offsets := []time.Duration{first}
	for _, event := range i.manifest.Events {
		if event.Kind == scenario.Add || slices.Contains(event.Instances, i.Name) {
			offsets = append(offsets, max(event.Start, first), max(event.End, first))
		}
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

func (i *instance) triggerFault(event *scenario.Event) {
	switch {
	case event.Point != "":
		i.crash.point.Store(&event.Point)
	case event.Kind == scenario.Replay:
		i.network.ReplayCaptures(math.MaxInt)
	case event.Kind == scenario.PowerLoss || event.Kind == scenario.FailedSync:
		i.disk.failNextSync(event.Kind)
	}
}

func (i *instance) applyNetworkFaults(offset time.Duration) {
	var active []*scenario.Event
	for _, event := range i.events {
		if (event.Kind == scenario.Network || event.Kind == scenario.Partition) && event.IsActive(offset) {
			active = append(active, event)
		}
	}
	// Healing and applying the same faults again would let a message through a partition.
	if slices.Equal(active, i.networkEvents) {
		return
	}
	i.networkEvents = active
	i.network.Heal()
	for _, event := range active {
		for _, peer := range i.listPeers(event) {
			for _, direction := range event.ListDirections() {
				if event.Kind == scenario.Partition {
					i.network.SetPartitioned(peer, direction, true)
				} else {
					i.network.SetFaults(peer, direction, event.Messages)
				}
			}
		}
	}
}

// listPeers returns the other ends of the links of event. The targets of a partition reach each other.
func (i *instance) listPeers(event *scenario.Event) (peers []string) {
	for _, peer := range i.manifest.Instances {
		if peer.Matches(event.Peers) && (event.Kind != scenario.Partition || !slices.Contains(event.Instances, peer.Name)) {
			peers = append(peers, peer.Name)
		}
	}
	return peers
}

func (i *instance) applyClockSteps(offset time.Duration) {
	var total time.Duration
	for _, event := range i.events {
		// A step without a length is never undone.
		if event.IsActive(offset) || event.Start == event.End && event.Start <= offset {
			total += event.Step
		}
	}
	i.clock.offset.Store(int64(total))
}
