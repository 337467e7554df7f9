package store

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

// FindOpenRun returns the id of the open run of the call id, or 0. Runs have no index by call id, so it reads each open one.
func (r Reader) FindOpenRun(id base.CallID) (runID base.RecordID, _ error) {
	err := r.scanScope(ScopeResident, func(stored storedRecord) error {
		var callID base.CallID
		decoder := binenc.NewDecoder(stored.body)
		if decoder.CallID(&callID); stored.kind == kindRun && callID == id {
			if state, _ := decodeState(stored.body); !state.IsFinal() {
				runID = stored.id
			}
		}
		return nil
	})
	return runID, err
}
