package protocol

import "github.com/gulmarfreight/callkernel/internal/base"

// idRanges holds ascending ids as inclusive ranges.
type idRanges []struct{ first, last base.RecordID }

func (r *idRanges) addID(id base.RecordID) {
	if count := len(*r); count > 0 && (*r)[count-1].last == id-1 {
		(*r)[count-1].last = id
	} else {
		*r = append(*r, idRanges{{id, id}}...)
	}
}

// saveDiscardedIDs stores the ids that were issued since the last commit, but whose calls were rolled back.
func (m *Machine) saveDiscardedIDs() {
	var discarded idRanges
	for _, issued := range m.transaction.issuedIDs {
		for id := issued.first; id <= issued.last; id++ {
			if c := m.calls[id]; c == nil || c.Revision == 0 {
				discarded.addID(id)
			}
		}
	}
	for _, ids := range discarded {
		m.storage.SaveDiscardedIDs(ids.first, ids.last)
	}
}
