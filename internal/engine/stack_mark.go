package engine

import (
	"runtime"
	"slices"
)

// stackMark is a return address that shows which application function the calling goroutine runs.
type stackMark uintptr

var transactionMark, attemptMark = newStackMark(markTransactionStack), newStackMark(markAttemptStack)

// markTransactionStack calls fn with transactionMark on the stack.
//
//go:noinline
func markTransactionStack(fn func()) { fn() }

// markAttemptStack calls fn with attemptMark on the stack.
//
//go:noinline
func markAttemptStack(fn func()) { fn() }

func newStackMark(markStack func(fn func())) stackMark {
	var addresses [1]uintptr
	markStack(func() { runtime.Callers(2, addresses[:]) })
	return stackMark(addresses[0])
}

func (m stackMark) isOnStack() bool {
	var addresses [64]uintptr
	for skip := 0; ; skip += len(addresses) {
		count := runtime.Callers(skip, addresses[:])
		if isMarked := slices.Contains(addresses[:count], uintptr(m)); isMarked || count < len(addresses) {
			return isMarked
		}
	}
}
