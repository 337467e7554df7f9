package main

import (
	"slices"
	"time"
)

// history has the final effects of one instance.
type history struct {
	effects []effect
	// states has the state after each number of effects.
	states []instanceState
	// confirmedAt has the time at which a client saw the call of each effect as done, or zero.
	confirmedAt []time.Time
}

func (c *checker) buildHistories() map[string]*history {
	confirmedAt := map[effectKey]time.Time{}
	for _, call := range c.Calls {
		confirmedAt[effectKey{call.Method, call.Request.Key}] = call.getLastOutcome().SeenAt
	}
	histories := map[string]*history{}
	for _, name := range c.Instances {
		h := &history{effects: c.effectsByInstance[name], states: []instanceState{{}}}
		for index, e := range h.effects {
			h.states, h.confirmedAt = append(h.states, h.states[index].addEffect(e)), append(h.confirmedAt, confirmedAt[effectKey{e.Kind, e.Key}])
		}
		histories[name] = h
	}
	return histories
}

// assertComplete asserts that the first rowCount effects have each that was confirmed before s.Time.
func (c *checker) assertComplete(s snapshot, h *history, rowCount int) {
	for index := rowCount; index < len(h.effects); index++ {
		if confirmedAt := h.confirmedAt[index]; !confirmedAt.IsZero() && confirmedAt.Before(s.Time) {
			c.assertTrue(false, "%s of %s lacks %+v, confirmed at %s", s.Source, formatTime(s.Time), h.effects[index], formatTime(confirmedAt))
			return
		}
	}
}

// checkStates asserts that each snapshot of the sources has a committed state of each instance, and passes those to check.
func (c *checker) checkStates(sources []snapshotSource, check func(s snapshot, h *history, rowCount int)) {
	histories, counts := c.buildHistories(), map[snapshotSource]int{}
	for _, s := range c.Snapshots {
		if !slices.Contains(sources, s.Source) {
			continue
		}
		counts[s.Source]++
		for _, name := range c.Instances {
			state, isPresent := s.States[name]
			if !isPresent && s.Source == sourceSingleRestore {
				continue
			}
			h := histories[name]
			isCommitted := isPresent && state.RowCount < len(h.states) && state == h.states[state.RowCount]
			c.assertTrue(isCommitted, "%s of %s: %s (present: %t) has %+v, which is no committed state", s.Source, formatTime(s.Time), name, isPresent, state)
			if isCommitted {
				check(s, h, state.RowCount)
			}
		}
	}
	c.addFigure("%v", counts)
}

func checkCompleteReads(c *checker) {
	c.checkStates([]snapshotSource{sourceMerge, sourceBackup, sourceSQL, sourcePages}, c.assertComplete)
}

func (c *checker) checkGaps() {
	for _, gap := range c.Gaps {
		c.assertTrue(false, "the archive has a gap from %s until %s", formatTime(gap.Start), formatTime(gap.End))
	}
}

func checkRestoreTimes(c *checker) {
	c.checkGaps()
	c.checkStates([]snapshotSource{sourceRestore, sourceSingleRestore, sourceEarlierRestore}, func(s snapshot, h *history, rowCount int) {
		if rowCount > 0 && h.effects[rowCount-1].getTime().After(s.Time) {
			c.assertTrue(false, "%s of %s has the later %+v", s.Source, formatTime(s.Time), h.effects[rowCount-1])
		}
		if s.Source != sourceEarlierRestore {
			c.assertComplete(s, h, rowCount)
		}
	})
}
