# A leader that loses its vote

## Problem

A leader never demotes itself, but an outgoing voter can lead a joint configuration: it may have the longest log, or get a transfer from a leader
that has not committed that configuration yet. Raft steps down when it applies the exit. A commit index has no message of its own, so the
followers learned neither fact, and waited for an election timeout. In seed 8013840 of `operator` at f0c2e75, the next election went to the other
outgoing voter, which did the same. The first term without a leader took 1.14 s, and the second exceeded the 2 s of G11.

## Options

| Option | Result |
|---|---|
| Transfer the leadership before proposing the exit | Not built. A new leader commits an inherited exit with its first entry, as the seed's second one did |
| Send the commit index, and `MsgTimeoutNow` to the voter with the longest log, as a comment in Raft's source suggests | Not built. It depends on one follower, which may be unable to campaign, and needs a second choice of a successor |
| Send the commit index in a last heartbeat. A follower whose leader has no vote starts an election | Chosen. The seed has a new leader after 18 ms. A majority of the incoming voters has the exit, so each of them campaigns or grants a pre-vote |

The follower's condition needs a committed entry of the leader's term. Before that, its configuration can be older than the leader's promotion.
The messages are unchanged. A follower of an earlier release gets the commit index, and still waits for its timeout.
`TestElectionFollowsDemotionOfLeaderAtOnce` waited 1.27 s for a commit without the change.
