package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// These helpers wait only through a base.Scheduler, so that the simulator can run them.

// semaphore admits its waiters in order of arrival.
type semaphore struct {
	scheduler base.Scheduler
	mutex     sync.Mutex
	freeCount int
	waiters   []base.Signal
}

// runWithSlot calls use while it holds a slot.
func (s *semaphore) runWithSlot(ctx context.Context, use func() error) error {
	if err := s.acquireSlot(ctx); err != nil {
		return err
	}
	defer s.releaseSlot()
	return use()
}

func (s *semaphore) acquireSlot(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	if s.freeCount > 0 {
		s.freeCount--
		return nil
	}
	signal := s.scheduler.NewSignal()
	s.waiters = append(s.waiters, signal)
	s.mutex.Unlock()
	err := signal.Wait(ctx)
	s.mutex.Lock()
	if index := slices.Index(s.waiters, signal); index >= 0 {
		s.waiters = slices.Delete(s.waiters, index, index+1)
		return err
	}
	return nil
}

func (s *semaphore) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiters) == 0 {
		s.freeCount++
		return
	}
	s.waiters[0].Notify()
	s.waiters = s.waiters[1:]
}

// sequencer runs a step of concurrent tasks in the order of their indexes, which start at 0.
type sequencer struct {
	scheduler base.Scheduler
	mutex     sync.Mutex
	nextIndex int
	waiters   map[int]base.Signal
}

// runInTurn calls step once that of each lower index has succeeded. After an error, the later ones wait until their context ends.
func (s *sequencer) runInTurn(ctx context.Context, index int, step func() error) error {
	signal := s.scheduler.NewSignal()
	s.mutex.Lock()
	if s.waiters == nil {
		s.waiters = map[int]base.Signal{}
	}
	if s.waiters[index] = signal; index == s.nextIndex {
		signal.Notify()
	}
	s.mutex.Unlock()
	if err := signal.Wait(ctx); err != nil {
		return err
	}
	if err := step(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.waiters, index)
	if s.nextIndex++; s.waiters[s.nextIndex] != nil {
		s.waiters[s.nextIndex].Notify()
	}
	return nil
}

// RunForEach calls run for each index below count, in ascending order and on up to taskCount tasks. It returns the first error, which
// ends the context of the other calls.
func RunForEach(ctx context.Context, scheduler base.Scheduler, count, taskCount int, run func(ctx context.Context, index int) error) error {
	runCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var firstErr error
	nextIndex, runningCount, ended := 0, max(1, min(count, taskCount)), scheduler.NewSignal()
	for range runningCount {
		scheduler.Go(func() {
			mutex.Lock()
			defer mutex.Unlock()
			for nextIndex < count && runCtx.Err() == nil {
				index := nextIndex
				nextIndex++
				mutex.Unlock()
				err := run(runCtx, index)
				if mutex.Lock(); err != nil && firstErr == nil {
					firstErr = err
					cancel()
				}
			}
			if runningCount--; runningCount == 0 {
				ended.Notify()
			}
		})
	}
	_ = ended.Wait(context.WithoutCancel(ctx)) // The context cannot end.
	if firstErr != nil {
		return firstErr
	}
	return ctx.Err()
}

// sleep returns an error only if ctx ends first.
func sleep(ctx context.Context, scheduler base.Scheduler, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	return base.WaitWithTimeout(ctx, scheduler, scheduler.NewSignal(), duration)
}
