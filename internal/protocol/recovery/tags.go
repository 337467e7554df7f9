package recovery

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// The report of a recovery names the routing key and the labels of each call. They come from the caller's record, or for a call that the
// caller has lost from the callee's run. A run has them only if the caller has Limits.SendsCallTags, since they enlarge every call.

// noteTags keeps tags, which may be empty, and any that a later page has for id. Like a finding, it needs no undo.
func (r *Recovery) noteTags(id base.CallID, tags wire.CallTags) {
	if r.tags == nil {
		r.tags = map[base.CallID]wire.CallTags{}
	}
	if r.tags[id] == "" {
		r.tags[id] = tags
	}
}

// notePageTags follows the findings of page. A peer lists every call that it retains, so the tags of the others are dropped.
func (r *Recovery) notePageTags(page *wire.RecordPage) {
	for _, tagged := range page.Tags {
		if _, isFinding := r.tags[tagged.CallID]; isFinding || r.callsWithoutEffect[tagged.CallID] {
			r.noteTags(tagged.CallID, tagged.Tags)
		}
	}
}

// listFindings returns the sorted findings with their routing keys and labels.
func (r *Recovery) listFindings(findings map[findingKey]base.RecoveryEntry) []base.RecoveryEntry {
	entries := sortFindings(findings)
	for index := range entries {
		entry := &entries[index]
		tags := r.tags[entry.CallID]
		if tags == "" && entry.Caller == r.self.Name {
			if stored, err := r.instance.ReadCall(entry.CallID); err == nil {
				tags = record.EncodeCallTags(stored.GetOptions())
			}
		}
		if entry.RoutingKey, entry.Labels = tags.Decode(); entry.Labels[record.ClientLabel] == "" {
			delete(entry.Labels, record.ClientLabel)
		}
	}
	return entries
}
