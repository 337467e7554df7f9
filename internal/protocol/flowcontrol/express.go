package flowcontrol

import (
	"fmt"
	"maps"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// maxExpressHolders is the number of calls of one precedence with any credit from which further ones get no express credit.
const maxExpressHolders = 4

// Express lets the first few calls of each precedence exceed the window of the fresh lane, even a throttled one. The next turn can be
// seconds away while a slow method works off another tenant's calls, and the callee can order only the calls that it has.
//
// The express calls of one priority and all higher ones stay within the standing credit. Half of that is kept for the first call of a precedence.
// The zero value has no calls.
type Express struct {
	// holders counts the calls with credit of any kind, for each precedence but the default. holderCount is their sum.
	holders     map[wire.Precedence]int
	holderCount int
	// used is the express credit of each priority.
	used map[int]wire.Credit
}

// AddHolder adds count, which is 1 or -1, to the calls of precedence that hold credit of any kind.
func (e *Express) AddHolder(precedence wire.Precedence, count int) {
	if e.holders == nil {
		e.holders = map[wire.Precedence]int{}
	}
	e.holderCount += count
	if e.holders[precedence] += count; e.holders[precedence] == 0 {
		delete(e.holders, precedence)
	}
}

// AddUsed adds credit, which is negative for a release, to the express credit of priority.
func (e *Express) AddUsed(priority int, credit wire.Credit) {
	if e.used == nil {
		e.used = map[int]wire.Credit{}
	}
	if e.used[priority] = e.used[priority].Add(credit); e.used[priority].Calls == 0 {
		delete(e.used, priority)
	}
}

// GetExpressBudget returns the credit that is left for the first calls of priority.
func (w *Window) GetExpressBudget(priority int) wire.Credit {
	budget := w.standing
	for other, used := range w.Express.used {
		if other >= priority {
			budget = budget.Sub(used)
		}
	}
	return budget
}

// GetExpressCredit returns the credit that calls of precedence may take. The default has none while no other holds any.
func (w *Window) GetExpressCredit(precedence wire.Precedence) wire.Credit {
	e := &w.Express
	holderCount := e.holders[precedence]
	if precedence.IsZero() {
		if e.holderCount == 0 {
			return wire.Credit{}
		}
		holderCount = w.used[wire.LaneFresh].Calls + w.used[wire.LaneBacklog].Calls - e.holderCount
	}
	credit := w.GetExpressBudget(precedence.Priority)
	if holderCount > 0 {
		credit = credit.Sub(wire.Credit{Calls: w.standing.Calls / 2, Bytes: w.standing.Bytes / 2})
	}
	credit.Calls = min(credit.Calls, maxExpressHolders-holderCount)
	return credit
}

// CheckInvariants compares e with the result of adding the calls that hold credit.
func (e *Express) CheckInvariants(expected Express) error {
	if e.holderCount != expected.holderCount || !maps.Equal(e.holders, expected.holders) || !maps.Equal(e.used, expected.used) {
		return fmt.Errorf("a window counts the precedences %+v, but its calls have %+v", *e, expected)
	}
	return nil
}
