package fencing

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Witnesses are the peers that learn of an instance's position even if no call reaches them. An old or empty database
// finds them from the directory alone.

// substitutesPerRound bounds the dials of a new database while most of a large directory has not started.
const substitutesPerRound = 16

// substituteSearch asks the other peers, in the order of the ranking, while no witness answers a new database. An empty
// successor of that database asks them in the same order, and so meets the peers that know it.
type substituteSearch struct {
	isStarted bool
	round     []string
	// askedCount is the number of substitutes in all rounds so far.
	askedCount int
}

// advanceSearch trusts the confirmation of a substitute only at the end of its round, so that any objection comes first.
func (g *Guard) advanceSearch() Step {
	search, substitutes := &g.search, g.ranking[len(g.witnesses):]
	hasRoundEnded := search.isStarted && (g.hasTimedOut || g.haveResponded(search.round))
	if len(g.ranking) == 0 || slices.ContainsFunc(g.witnesses, g.HasConfirmed) || hasRoundEnded && slices.ContainsFunc(substitutes, g.HasConfirmed) {
		return Step{Trust: true}
	}
	step := Step{Missing: g.witnesses}
	switch isFirstPass := search.askedCount < len(substitutes); {
	case isFirstPass && (hasRoundEnded || !search.isStarted):
		step.Timeout = g.Limits.VerifyTimeout
	case g.hasTimedOut && len(substitutes) > 0:
		step.Timeout = g.Limits.WitnessInterval
	default:
		return step
	}
	first := search.askedCount % len(substitutes)
	search.isStarted, search.round = true, substitutes[first:min(first+substitutesPerRound, len(substitutes))]
	search.askedCount += len(search.round)
	step.Connect = search.round
	return step
}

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
