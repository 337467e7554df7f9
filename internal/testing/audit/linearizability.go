package main

import (
	"math"
	"time"

	"github.com/anishathalye/porcupine"
)

// linearizabilityTimeout ends a search, which then counts as a violation.
const linearizabilityTimeout = time.Minute

// isLinearizable checks the operations on one register. One with a zero Time can take effect at any time after its Since.
func isLinearizable(operations []event) bool {
	model := porcupine.Model{
		Init: func() any { return "" },
		Step: func(state, input, _ any) (bool, any) {
			operation := input.(*event)
			if operation.Access.Mode == swapAccess {
				return operation.Value == state, operation.Token
			}
			return operation.Value == state, state
		},
	}
	history := make([]porcupine.Operation, len(operations))
	for index, operation := range operations {
		history[index] = porcupine.Operation{Input: &operations[index], Call: operation.Since.UnixNano(), Return: math.MaxInt64}
		if !operation.Time.IsZero() {
			history[index].Return = operation.Time.UnixNano()
		}
	}
	return porcupine.CheckOperationsTimeout(model, history, linearizabilityTimeout) == porcupine.Ok
}
