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
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const (
	defaultMaxClients = 10_000
	reusedClientCount = 8
	// heldCallSleep outlasts any scenario.
	heldCallSleep = 365 * 24 * time.Hour
)

// generateLoad returns when every arrival has been started.
func (i *instance) generateLoad(ctx context.Context, start time.Time) error {
	cursors, err := mapCursors(i.manifest.GetPath(i.Name, "cursors"), len(i.Shares))
	if err != nil {
		return err
	}
	if err := process.SleepUntil(ctx, start); err != nil {
		return err
	}
	heldCalls, err := i.openHeldCalls(ctx)
	if err != nil {
		return err
	}
	var loads errgroup.Group
	for index, share := range i.Shares {
		if share > 0 && !i.manifest.Loads[index].HoldOpen {
			loads.Go(func() error { return i.performArrivals(ctx, index, start, &cursors[index]) })
		}
	}
	if err := loads.Wait(); err != nil {
		return err
	}
	for _, id := range heldCalls {
		// An earlier process may have cancelled the call longer ago than its retention.
		if err := i.app.CancelCall(ctx, id); err != nil && !errors.Is(err, callkernel.ErrExpired) {
			return err
		}
	}
	i.progress.hasLoadEnded.Store(true)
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

// performArrivals is an open loop: arrivals that were due while the process was down or saturated start
// late, and keep their scheduled time.
func (i *instance) performArrivals(ctx context.Context, loadIndex int, start time.Time, cursor *uint64) error {
	load, seed := &i.manifest.Loads[loadIndex], checker.HashWords(i.seed, uint64(loadIndex))
	// The cursor has advanced if an earlier process used a plan, so no token is used twice.
	generator, err := workload.NewGenerator(load.Mix, i.manifest.Callees[loadIndex][i.Service], checker.HashWords(seed, *cursor))
	if err != nil {
		return err
	}
	timer, err := process.NewTimer()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = timer.Close() })
	clients := semaphore.NewWeighted(int64(cmp.Or(load.MaxClients, defaultMaxClients)))
	performPlan := func(plan workload.Plan) {
		i.app.Perform(ctx, plan)
		i.progress.clientCount.Add(-1)
		clients.Release(1)
	}
	plans := startReusedClients(performPlan)
	defer close(plans)
	joinsAt, leavesAt := getMembership(i.events)
	var arrivalCount uint64
	for offset := range load.Schedule.Arrivals(seed, i.Shares[loadIndex]) {
		arrivalCount++
		if arrivalCount <= *cursor || offset < joinsAt || offset >= leavesAt {
			continue
		}
		plan := generator.NextPlan()
		plan.ScheduledAt = start.Add(offset)
		if load.Unobserved {
			plan.Observation = workload.ObserveNothing
		}
		timer.Sleep(time.Until(plan.ScheduledAt))
		if err := clients.Acquire(ctx, 1); err != nil {
			return err
		}
		*cursor = arrivalCount
		i.progress.clientCount.Add(1)
		select {
		case plans <- plan:
		default:
			go performPlan(plan)
		}
	}
	return nil
}

// startReusedClients starts goroutines that perform the plans of the returned channel. A new goroutine for
// each plan would have to grow its stack.
func startReusedClients(performPlan func(workload.Plan)) chan<- workload.Plan {
	plans := make(chan workload.Plan)
	for range reusedClientCount {
		go func() {
			for plan := range plans {
				performPlan(plan)
			}
		}()
	}
	return plans
}

// openHeldCalls makes the call of each hold_open load, unless an earlier process has.
func (i *instance) openHeldCalls(ctx context.Context) (ids []callkernel.CallID, err error) {
	path := i.manifest.GetPath(i.Name, "held-calls.json")
	if err := ReadJSON(path, &ids); !errors.Is(err, fs.ErrNotExist) {
		return ids, err
	}
	for index, load := range i.manifest.Loads {
		if !load.HoldOpen || i.Shares[index] == 0 {
			continue
		}
		outcome := i.app.Perform(ctx, workload.Plan{
			Call: workload.Call{
				Service:  i.manifest.Callees[index][i.Service][0].Service,
				Method:   workload.MethodLong,
				Behavior: workload.Behavior{Sleep: heldCallSleep},
			},
			Token:       checker.HashWords(i.seed, uint64(time.Now().UnixNano())),
			Observation: workload.ObserveNothing,
		})
		if outcome.Err != nil {
			return nil, outcome.Err
		}
		ids = append(ids, outcome.CallID)
	}
	return ids, WriteJSON(path, ids)
}
