package protocol

import "github.com/gulmarfreight/callkernel/internal/base"

// CheckRestoredState is recovery.Recovery.CheckRestoredState.
func (m *Machine) CheckRestoredState(requested base.RestoreOptions) error {
	return m.recovery.CheckRestoredState(requested)
}
