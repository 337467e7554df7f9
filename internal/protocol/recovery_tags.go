package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// The report of a recovery names the routing key and the labels of each call. They come from the caller's record, or for a call that the
// caller has lost from the callee's run. A run has them only if the caller has Limits.SendsCallTags, since they enlarge every call.

func encodeCallTags(options record.CallOptions) wire.CallTags {
	return wire.EncodeCallTags(options.RoutingKey, options.Labels)
}

// appendTags adds the tags of a listed call or run to page.
func appendTags(s *session, page *wire.RecordPage, id base.CallID, tags wire.CallTags) {
	if tags != "" && s.hasVersion6() {
		page.Tags = append(page.Tags, wire.TaggedCall{CallID: id, Tags: tags})
	}
}

// noteTags keeps tags, which may be empty, and any that a later page has for id. Like a finding, it needs no undo.
func (r *recovery) noteTags(id base.CallID, tags wire.CallTags) {
	if r.tags == nil {
		r.tags = map[base.CallID]wire.CallTags{}
	}
	if r.tags[id] == "" {
		r.tags[id] = tags
	}
}

// notePageTags follows the findings of page. A peer lists every call that it retains, so the tags of the others are dropped.
func (r *recovery) notePageTags(page *wire.RecordPage) {
	for _, tagged := range page.Tags {
		if _, isFinding := r.tags[tagged.CallID]; isFinding || r.callsWithoutEffect[tagged.CallID] {
			r.noteTags(tagged.CallID, tagged.Tags)
		}
	}
}

// listFindings returns the sorted findings with their routing keys and labels.
func (m *Machine) listFindings(findings map[findingKey]base.RecoveryEntry) []base.RecoveryEntry {
	entries := sortFindings(findings)
	for index := range entries {
		entry := &entries[index]
		tags := m.recovery.tags[entry.CallID]
		if tags == "" && entry.Caller == m.self.Name {
			if stored, err := m.ReadCall(&Draft{}, entry.CallID); err == nil {
				tags = encodeCallTags(stored.GetOptions())
			}
		}
		if entry.RoutingKey, entry.Labels = tags.Decode(); entry.Labels[record.ClientLabel] == "" {
			delete(entry.Labels, record.ClientLabel)
		}
	}
	return entries
}
