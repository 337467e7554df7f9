package engine

import (
	"runtime"
	"slices"
)

// stackMark is a return address that shows which application function the calling goroutine runs.
type stackMark uintptr

var (
	transactionMark = newStackMark(markTransactionStack)
	attemptMark     = newStackMark(markAttemptStack)
	viewMark        = newStackMark(markViewStack)
)

// markTransactionStack calls fn with transactionMark on the stack.
//
//go:noinline
func markTransactionStack(fn func()) { fn() }

// markAttemptStack calls fn with attemptMark on the stack.
//
//go:noinline
func markAttemptStack(fn func()) { fn() }

// markViewStack calls fn with viewMark on the stack.
//
//go:noinline
func markViewStack(fn func()) { fn() }

func newStackMark(markStack func(fn func())) stackMark {
	var addresses [1]uintptr
	markStack(func() { runtime.Callers(2, addresses[:]) })
	return stackMark(addresses[0])
}

func (m stackMark) isOnStack() bool { return countMarks(m) > 0 }

// countMarks returns the number of frames of the calling goroutine that have one of marks.
func countMarks(marks ...stackMark) (markCount int) {
	var addresses [64]uintptr
	for skip, frameCount := 0, len(addresses); frameCount == len(addresses); skip += frameCount {
		frameCount = runtime.Callers(skip, addresses[:])
		for _, address := range addresses[:frameCount] {
			if slices.Contains(marks, stackMark(address)) {
				markCount++
			}
		}
	}
	return markCount
}
