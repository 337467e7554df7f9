package fencing

import "slices"

// The disk of a single copy cannot tell a crash from the rollback of its volume. Only a restart proof can, and without one, each
// peer that the database has met, or that could run one of its open calls, may know of later commits. So the database is
// unconfirmed until all of them have answered.

// RequireConfirmations makes a confirmed database wait for peers. It precedes StartVerification.
func (g *Guard) RequireConfirmations(peers []string) {
	g.unprovedPeers = slices.Sorted(slices.Values(peers))
}

// DeclareCurrent reports that an operator knows the database not to be rolled back. A peer that answers can still fence it.
func (g *Guard) DeclareCurrent() { g.isDeclaredCurrent = true }

// IsProved reports whether no peer of RequireConfirmations has yet to answer.
func (g *Guard) IsProved() bool { return len(g.unprovedPeers) == 0 }

func (g *Guard) needsProof(name string) bool {
	if _, isRequired := slices.BinarySearch(g.unprovedPeers, name); !isRequired || g.isDeclaredCurrent {
		return false
	}
	_, isListed := g.directory.GetInstance(name)
	return isListed && !g.HasConfirmed(name) && !g.getPeer(name).isRetired.Get()
}

func (g *Guard) advanceProof() {
	if !slices.ContainsFunc(g.unprovedPeers, g.needsProof) {
		g.unprovedPeers = nil
	}
}
