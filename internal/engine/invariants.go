package engine

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// cycleChecker runs a protocol.EditChecker in each cycle if Environment.ReportViolation is set. Otherwise its
// methods do nothing.
type cycleChecker struct {
	edits *protocol.EditChecker
	// stored is what a restart would load, or nil if that has changed since it was read.
	stored *record.Snapshot
}

func (e *Engine) isCheckingCycles() bool {
	if e.options.Environment.ReportViolation == nil || e.stopCause != nil || e.machine.GetMode() == base.ModeFenced {
		return false
	}
	if e.checker.edits == nil {
		e.checker.edits = protocol.NewEditChecker(e.machine)
	}
	return true
}

// reportViolation ignores err after a failed read, from which the machine gets zero values.
func (e *Engine) reportViolation(err error) {
	if err != nil && e.store.Err() == nil {
		e.options.Environment.ReportViolation(err)
	}
}

func (e *Engine) checkImages() {
	if e.isCheckingCycles() {
		e.reportViolation(e.checker.edits.CheckImages())
	}
}

func (e *Engine) checkStored(isCommitted, hasWritten bool) {
	if !e.isCheckingCycles() {
		return
	}
	if hasWritten || e.checker.stored == nil {
		reader := store.NewReader(e.db)
		stored, err := reader.ReadSnapshot()
		if err == nil {
			stored.Meta, _, err = reader.ReadMeta()
		}
		if e.stop(err); err != nil {
			return
		}
		e.checker.stored = &stored
	}
	e.reportViolation(e.checker.edits.CheckStored(e.checker.stored, isCommitted))
}

func (e *Engine) checkReleased() {
	if e.isCheckingCycles() {
		e.reportViolation(e.checker.edits.CheckReleased())
	}
}

// rollBackIfInjected discards the transaction if Environment.ShouldRollBack asks for that.
func (e *Engine) rollBackIfInjected() (isRolledBack bool) {
	shouldRollBack := e.options.Environment.ShouldRollBack
	if shouldRollBack == nil || e.store.Err() != nil || e.machine.GetMode() == base.ModeFenced || !shouldRollBack() {
		return false
	}
	e.checkImages()
	e.rollBack()
	e.release()
	return true
}
