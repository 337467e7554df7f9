package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// ReadChildren returns the call id, followed by the next children of the run of a. The result has at most limit calls.
func (m *Machine) ReadChildren(a *Attempt, id base.CallID, limit int) ([]record.CallRecord, error) {
	first, err := m.ReadCall(&Draft{}, id)
	if err != nil {
		return nil, err
	}
	children, key := []record.CallRecord{first}, int64(a.run.ID)
	for _, entry := range m.storage.ListEntries(record.ChildIndex, record.Entry{Key: key, Call: id.Counter + 1}, key, limit-1) {
		if c := m.calls[entry.Call]; c != nil {
			children = append(children, c.CallRecord)
		} else if stored, isLoaded := m.storage.LoadCall(entry.Call); isLoaded {
			children = append(children, stored)
		}
	}
	return children, nil
}
