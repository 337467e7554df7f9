package world

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// startTime is what a Clock without an offset reads at virtual time zero.
var startTime = base.NewWallTime(time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC))

// Clock is the wall clock of one machine. It outlives the machine's processes. The zero value shows
// the true time.
type Clock struct {
	offset, highestOffset time.Duration
	wasStepped            bool
	errors                *clockErrors
}

// SetOffset steps the clock to the true time plus offset.
func (c *Clock) SetOffset(offset time.Duration) {
	c.offset, c.highestOffset, c.wasStepped = offset, max(c.highestOffset, offset), true
}

// UndoBackwardSteps returns to the highest offset so far. A timer that was set at that offset would
// otherwise be late by the size of the step.
func (c *Clock) UndoBackwardSteps() { c.offset = c.highestOffset }

// WasStepped reports whether SetOffset was called.
func (c *Clock) WasStepped() bool { return c.wasStepped }

// IncludeSteps makes UndoBackwardSteps also cover the steps of other, the clock of a machine that has shared its data.
func (c *Clock) IncludeSteps(other *Clock) {
	c.highestOffset, c.wasStepped = max(c.highestOffset, other.highestOffset), c.wasStepped || other.wasStepped
}
