package replication

import "slices"

// The two members of a pair confirm each other. If neither has a restart proof, both disks can predate a third member, which then
// has later commits. While the replica count is above 2, they therefore also wait for Placement.PossibleVoters.

// isPair reports whether c has two voters and no other member.
func (c *configuration) isPair() bool {
	return len(c.Members) == 2 && c.countVoters() == 2 && !c.IsForming
}

// needsGrowthCheck reports whether the group is a pair in which the other voter is not running either.
func (g *group) needsGrowthCheck() bool {
	return g.confirmation.configuration.isPair() && !g.hasConfirmedVoter()
}

// mayHaveOutgrownPair reports whether a node that has not answered may know a later configuration of a pair.
func (g *group) mayHaveOutgrownPair() bool {
	return g.needsGrowthCheck() && (len(g.settings.placement.Nodes) == 0 || len(g.listAwaitedThirdVoters()) > 0)
}

// listAwaitedThirdVoters returns the names and addresses of the nodes for which a pair waits.
func (g *group) listAwaitedThirdVoters() []string {
	return slices.Concat(g.listAwaitedPossibleVoters(), g.settings.placement.SilentAddresses)
}
