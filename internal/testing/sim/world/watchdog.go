package world

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"
)

const (
	defaultWatchdogTimeout = 30 * time.Second
	// watchdogTicks is the number of checks per timeout. Counting checks, not time, keeps a suspended
	// machine from looking like a blocked task.
	watchdogTicks = 10
	maxStackBytes = 16 << 20
)

// ErrGoexit is the error of a Run in which a task called runtime.Goexit, as testing.T.FailNow does.
var ErrGoexit = errors.New("a task called runtime.Goexit")

// runWithWatchdog runs the events on another goroutine, which it abandons if an event blocks.
func (w *World) runWithWatchdog(isFinished func() bool) error {
	result := make(chan error, 1)
	go func() {
		err := ErrGoexit
		defer func() {
			if value := recover(); value != nil {
				err = fmt.Errorf("panic in an event callback: %v\n%s", value, debug.Stack())
			}
			result <- err
		}()
		err = w.runEvents(isFinished)
	}()

	timeout := cmp.Or(w.options.WatchdogTimeout, defaultWatchdogTimeout)
	ticker := time.NewTicker(timeout / watchdogTicks)
	defer ticker.Stop()
	var previousCount uint64
	for idleTicks := 0; idleTicks <= watchdogTicks; idleTicks++ {
		select {
		case err := <-result:
			return err
		case <-ticker.C:
		}
		if count := w.eventCount.Load(); count != previousCount {
			previousCount, idleTicks = count, 0
		}
	}
	w.isStalled.Store(true)
	return fmt.Errorf("a task has not yielded for %s of real time: it loops, or blocks on a channel, a mutex, time.Sleep or real I/O\n\n%s",
		timeout, formatActiveTaskStacks())
}

// IsStalled reports whether the watchdog has abandoned an event, which may still be running.
func (w *World) IsStalled() bool { return w.isStalled.Load() }

// ReportProgress counts as an event, so that the watchdog does not take a long one for blocked.
func (w *World) ReportProgress() { w.eventCount.Add(1) }

// formatActiveTaskStacks returns the stacks of the tasks that are not suspended by the scheduler.
func formatActiveTaskStacks() string {
	buffer := make([]byte, maxStackBytes)
	stacks := strings.Split(string(buffer[:runtime.Stack(buffer, true)]), "\n\n")
	return strings.Join(slices.DeleteFunc(stacks, func(stack string) bool {
		return !strings.Contains(stack, "world.(*Process).Go") || strings.Contains(stack, "[coroutine")
	}), "\n\n")
}
