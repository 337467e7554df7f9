package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CheckRestoredState is recovery.Recovery.CheckRestoredState.
func (m *Machine) CheckRestoredState(requested base.RestoreOptions) error {
	return m.recovery.CheckRestoredState(requested)
}

// GetRestoreTime returns the time that a restore in place has requested if the latest recovery began with its download, and otherwise zero.
func (m *Machine) GetRestoreTime() time.Time {
	origin, _ := record.ParseArchiveOrigin(m.meta.RecoveryCause)
	return origin.At
}
