package engine

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// FindOpenRun returns the id of the open run of the call id in the snapshot of a View, or 0.
func (tx *Tx) FindOpenRun(id base.CallID) (base.RecordID, error) {
	return store.NewReader(tx.sql).FindOpenRun(id)
}
