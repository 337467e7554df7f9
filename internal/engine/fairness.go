package engine

// interleaveInputs alternates the operations of attempts with all other inputs, and keeps the order
// within each kind. Thousands of attempts can become ready at once, as when their sleeps end, and
// a cancel or a new call must not queue behind all of them.
func interleaveInputs(inputs []input) {
	var fromAttempts, others []input
	for _, in := range inputs {
		if op, ok := in.(*operation); ok && op.isFromAttempt {
			fromAttempts = append(fromAttempts, in)
		} else {
			others = append(others, in)
		}
	}
	pairCount := min(len(fromAttempts), len(others))
	for index := range pairCount {
		inputs[2*index], inputs[2*index+1] = fromAttempts[index], others[index]
	}
	copy(inputs[2*pairCount:], fromAttempts[pairCount:])
	copy(inputs[2*pairCount:], others[pairCount:])
}
