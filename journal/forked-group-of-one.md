# A group of one that forks from its own past

## The problem

A sole voter needs no confirmation, because an upgrade must not wait for a majority. A disk image from that time therefore leads alone
if it reaches no peer. The other replicas recognized such a leader by its configuration's index, which was lower than theirs. But the
fork raises that index with each learner that it adds, and reported no index while such a change was uncommitted.

`fork_test.go` showed three failures. With an image of a group of one, the original followers accepted the fork's entries, whether
or not the fork had gained voters on spare nodes. An image without a log formed a second group, which was refused but never stopped leading.

## Options

| Option | Result |
|---|---|
| Wait for a majority before leading alone | Rejected untried: a rolling upgrade would stop |
| Refuse every sole voter | Rejected untried: a replica that missed a reduction to one copy would make the real leader discard its commits |
| Compare the index at which the voters last changed | Rejected untried: it does not recognize a fork that has gained voters |
| **Draw a `GrowthID` when a lineage first gains voters** | Chosen. It adds 8 bytes to each configuration and each message of a group |

A sole voter without a `GrowthID` precedes every configuration that has one, so it is refused and discards its replica. Two different values
are two groups with majorities and confirmed commits. They refuse each other and both are kept, since no rule can choose between them.
A database that was adopted a second time yields only to a leader of several voters, so that one disk of another deployment cannot replace it.

## What remains

The fork's own commits are discarded when it is restored. A group that was reduced to one copy keeps its `GrowthID`, so an image from
that period is still recognized only by its index. A learner has no `GrowthID` before the growth, so a spare node that copied a fork
is not told apart from one that lags. Only scripted tests cover forks: the random schedules take their disk images after formation.
