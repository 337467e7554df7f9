package fencing

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Witnesses are the peers that learn of an instance's position even if no call reaches them. An old or empty database
// finds them from the directory alone.

// IsWitness reports whether the peer name is a witness of the instance.
func (g *Guard) IsWitness(name string) bool { return slices.Contains(g.witnesses, name) }

// NoteWork reports a commit that witnesses have to learn of. One that only stores the reports of others is not, or
// idle instances would keep each other busy.
func (g *Guard) NoteWork(commit base.RecordID) { g.lastWork = commit }

// NoteReportAck reports that the peer name knows of commit.
func (g *Guard) NoteReportAck(name string, commit base.RecordID) {
	p := g.getPeer(name)
	p.reportedCommit = max(p.reportedCommit, commit)
}

// ListLaggingWitnesses returns the witnesses that need a report. The replicas of a replicated database replace them.
func (g *Guard) ListLaggingWitnesses() []string {
	return slices.DeleteFunc(slices.Clone(g.witnesses), func(name string) bool {
		return g.IsReplicated || g.getPeer(name).reportedCommit >= g.lastWork
	})
}
