package instance

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/loadgen"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const (
	defaultMaxClients = 10_000
	// heldCallSleep outlasts any scenario.
	heldCallSleep = 365 * 24 * time.Hour
)

// generateLoad returns when every arrival has been started.
func (a *activation) generateLoad(ctx context.Context) error {
	manifest := a.node.manifest
	start, err := a.node.waitForStartTime(ctx)
	if err != nil {
		return err
	}
	cursors := make([]uint64, len(a.Shares))
	// The next activation of a movable instance can be on another host, and a clone runs beside its original.
	if !a.node.service.HasMovableInstances() && a.node.launch.Clone == nil {
		if cursors, err = mapCursors(manifest.GetPath(a.Name, "cursors"), len(a.Shares)); err != nil {
			return err
		}
	}
	if err := process.SleepUntil(ctx, start); err != nil {
		return err
	}
	heldCalls, err := a.openHeldCalls(ctx)
	if err != nil {
		return err
	}
	var loads errgroup.Group
	for index, share := range a.Shares {
		if share > 0 && !manifest.Loads[index].HoldOpen {
			loads.Go(func() error { return a.performArrivals(ctx, index, start, &cursors[index]) })
		}
	}
	if err := loads.Wait(); err != nil {
		return err
	}
	for _, id := range heldCalls {
		// An earlier process may have cancelled the call longer ago than its retention.
		if err := a.app.CancelCall(ctx, id); err != nil && !errors.Is(err, callkernel.ErrExpired) {
			return err
		}
	}
	a.hasLoadEnded.Store(true)
	return nil
}

// mapCursors maps a file that holds, for each load, the number of arrivals that any process of the
// instance has started. A store to it survives SIGKILL without a system call per arrival.
func mapCursors(path string, loadCount int) ([]uint64, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := loadCount * int(unsafe.Sizeof(uint64(0)))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*uint64)(unsafe.Pointer(&mapping[0])), loadCount), nil
}

// performArrivals continues one load. Arrivals that were due while the instance was down or saturated start late,
// and keep their scheduled time.
func (a *activation) performArrivals(ctx context.Context, loadIndex int, start time.Time, cursor *uint64) (err error) {
	manifest, stream := a.node.manifest, uint64(loadIndex+1)
	load, seed := &manifest.Loads[loadIndex], checker.HashWords(a.seed, uint64(loadIndex))
	// Without a cursor, the rows tell which arrivals have been committed. Either has advanced if an earlier
	// activation committed a plan, so no token is used twice.
	startedCount, generation := *cursor, *cursor
	var committed workload.CommittedArrivals
	if startedCount == 0 {
		if committed, err = a.app.ReadCommittedArrivals(ctx, stream); err != nil {
			return err
		}
		generation = uint64(committed.RowCount) << 32
	}
	generator, err := workload.NewGenerator(load.Mix, manifest.Callees[loadIndex][a.Service], checker.HashWords(seed, generation))
	if err != nil {
		return err
	}
	joinsAt, leavesAt := getMembership(a.node.events)
	loop := loadgen.OpenLoop{
		Schedule: load.Schedule, Seed: seed, Share: a.Shares[loadIndex], Start: start, MaxClients: cmp.Or(load.MaxClients, defaultMaxClients),
		IsLean: true,
		IsSkipped: func(arrival loadgen.Arrival) bool {
			offset := arrival.ScheduledAt.Sub(start)
			return arrival.Number <= startedCount || offset < joinsAt || offset >= leavesAt || committed.Includes(arrival.ScheduledAt)
		},
	}
	return loop.Run(ctx, func(arrival loadgen.Arrival) func() {
		plan := generator.NextPlan()
		plan.ScheduledAt, plan.Stream = arrival.ScheduledAt, stream
		if load.Unobserved {
			plan.Observation = workload.ObserveNothing
		}
		*cursor = arrival.Number
		a.clientCount.Add(1)
		return func() {
			defer a.clientCount.Add(-1)
			if outcome := a.app.Perform(ctx, plan); !a.isCallee && outcome.State.IsFinal() {
				a.markResult()
			}
		}
	})
}

// openHeldCalls makes the call of each hold_open load, unless an earlier process has.
func (a *activation) openHeldCalls(ctx context.Context) (ids []callkernel.CallID, err error) {
	path := a.node.manifest.GetPath(a.Name, "held-calls.json")
	if err := ReadJSON(path, &ids); !errors.Is(err, fs.ErrNotExist) {
		return ids, err
	}
	for index, load := range a.node.manifest.Loads {
		if !load.HoldOpen || a.Shares[index] == 0 {
			continue
		}
		outcome := a.app.Perform(ctx, workload.Plan{
			Call: workload.Call{
				Service:  a.node.manifest.Callees[index][a.Service][0].Service,
				Method:   workload.MethodLong,
				Behavior: workload.Behavior{Sleep: heldCallSleep},
			},
			Token:       checker.HashWords(a.seed, uint64(time.Now().UnixNano())),
			Observation: workload.ObserveNothing,
		})
		if outcome.Err != nil {
			return nil, outcome.Err
		}
		ids = append(ids, outcome.CallID)
	}
	return ids, WriteJSON(path, ids)
}
