package engine

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// interleaveInputs alternates the operations of attempts with all other inputs, and keeps the order
// within each kind. Thousands of attempts can become ready at once, as when their sleeps end, and
// a cancel or a new call must not queue behind all of them.
//
// No operation overtakes a Hello, which may prove that the database has lost commits (G8).
func interleaveInputs(inputs []input) {
	type attemptInput struct {
		input
		// minOtherCount is the number of other inputs that must precede it.
		minOtherCount int
	}
	var fromAttempts []attemptInput
	var others []input
	countThroughHello := 0
	for _, in := range inputs {
		if op, ok := in.(*operation); ok && op.isFromAttempt {
			fromAttempts = append(fromAttempts, attemptInput{in, countThroughHello})
		} else if others = append(others, in); containsHello(in) {
			countThroughHello = len(others)
		}
	}
	merged, otherCount, dueOtherCount := inputs[:0], 0, 0
	for _, next := range fromAttempts {
		end := max(dueOtherCount, next.minOtherCount)
		merged = append(merged, others[otherCount:end]...)
		merged = append(merged, next.input)
		otherCount, dueOtherCount = end, min(end+1, len(others))
	}
	copy(inputs[len(merged):], others[otherCount:])
}

func containsHello(in input) bool {
	received, ok := in.(*frameInput)
	return ok && slices.ContainsFunc(received.frame.Messages, func(message wire.Message) bool {
		_, isHello := message.(*wire.Hello)
		return isHello
	})
}
