package engine

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// startCoroutine starts a task that waits for one signal and then calls body.
func startCoroutine(body func(*coroutineTask)) *coroutineTask {
	task := &coroutineTask{signal: base.NewSystemScheduler().NewSignal()}
	task.start(func() {
		defer task.leaveCaller()
		task.waitForSignal()
		body(task)
	})
	return task
}

func resumeWhenWaiting(task *coroutineTask) {
	for !task.resumeInline() {
		runtime.Gosched()
	}
}

func TestNotificationDuringInlineStepIsNotLost(t *testing.T) {
	hasRunStep, done := false, make(chan struct{})
	resumeWhenWaiting(startCoroutine(func(task *coroutineTask) {
		assert.False(t, task.resumeInline(), "a running writer must not be resumed")
		hasRunStep = true
		task.signal.Notify()
		task.waitForSignal()
		close(done)
	}))
	require.True(t, hasRunStep)
	<-done
}

func TestLeaveCallerEndsInlineStep(t *testing.T) {
	afterLeave := make(chan bool)
	resumeWhenWaiting(startCoroutine(func(task *coroutineTask) {
		task.leaveCaller()
		afterLeave <- task.isInline
	}))
	require.False(t, <-afterLeave)
}

func TestGoexitDuringInlineStepDoesNotEndCaller(t *testing.T) {
	restarted, hasReturned := make(chan struct{}), make(chan bool, 1)
	task := startCoroutine(func(task *coroutineTask) {
		defer task.start(func() { close(restarted) })
		defer task.leaveCaller()
		runtime.Goexit()
	})
	go func() {
		defer close(hasReturned)
		resumeWhenWaiting(task)
		hasReturned <- true
	}()
	require.True(t, <-hasReturned)
	<-restarted
	require.False(t, task.resumeInline(), "an ended writer must not be resumed")
}
