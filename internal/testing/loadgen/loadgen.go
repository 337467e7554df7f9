// Package loadgen starts the clients of the scenarios and the benchmarks on the real clock.
package loadgen

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// reusedGoroutineCount is the number of goroutines that a lean OpenLoop keeps for its clients.
const reusedGoroutineCount = 8

// Arrival is one arrival of an OpenLoop.
type Arrival struct {
	// Number counts from 1, and includes skipped arrivals.
	Number      uint64
	ScheduledAt time.Time
}

// OpenLoop starts a client at each arrival of a Poisson process, however long earlier clients take. An arrival that
// starts late keeps its scheduled time.
type OpenLoop struct {
	Schedule workload.Schedule
	Seed     uint64
	// Share scales the rates of Schedule.
	Share float64
	Start time.Time
	// MaxClients, unless 0, bounds the clients in progress.
	MaxClients int
	// IsSkipped, if set, selects arrivals that get no client.
	IsSkipped func(Arrival) bool
	// IsLean wakes by a precise timer and reuses goroutines, which keeps the loop's own latency and CPU time out of
	// a scenario's figures. Benchmarks leave it off: they stand for a server that starts a goroutine for each
	// request, and their floor pays the same.
	IsLean bool
}

// Run returns once every client has started, or ctx has ended. It calls newClient on its own goroutine, in the order
// of the arrivals, and the returned function on another.
func (l *OpenLoop) Run(ctx context.Context, newClient func(Arrival) func()) error {
	sleep := func(duration time.Duration) { process.Sleep(ctx, duration) }
	idleGoroutines := make(chan func())
	defer close(idleGoroutines)
	if l.IsLean {
		// In an idle process a runtime timer is up to a millisecond late, and wakes the process up to three times.
		scheduler, release := system.UsePollerTimers(system.NewScheduler())
		defer release()
		sleep = func(duration time.Duration) {
			const cancelCheckInterval = 100 * time.Millisecond
			for deadline := time.Now().Add(duration); duration > 0 && ctx.Err() == nil; duration = time.Until(deadline) {
				scheduler.Sleep(min(duration, cancelCheckInterval))
			}
		}
		for range reusedGoroutineCount {
			go runClients(idleGoroutines)
		}
	}
	slots := semaphore.NewWeighted(int64(l.MaxClients))
	slotsPerClient := int64(min(l.MaxClients, 1))
	var arrival Arrival
	for offset := range l.Schedule.Arrivals(l.Seed, l.Share) {
		arrival = Arrival{Number: arrival.Number + 1, ScheduledAt: l.Start.Add(offset)}
		if l.IsSkipped != nil && l.IsSkipped(arrival) {
			continue
		}
		sleep(time.Until(arrival.ScheduledAt))
		if err := slots.Acquire(ctx, slotsPerClient); err != nil {
			return err
		}
		client := newClient(arrival)
		runClient := func() {
			defer slots.Release(slotsPerClient)
			client()
		}
		select {
		case idleGoroutines <- runClient:
		default:
			go runClient()
		}
	}
	return nil
}

func runClients(clients <-chan func()) {
	for runClient := range clients {
		runClient()
	}
}
