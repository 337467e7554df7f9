# Raft on disks that forget

## The problem

With one copy, a lost disk lost confirmed rows, and a volume that was rolled back in place could charge twice. Raft solves the first,
but assumes that a voter remembers its votes and acknowledgements. A process cannot tell a restart from a rollback or a clone. If an
entry is on A and B, B is rolled back and A is cut off, then B and C elect a leader without the entry. With the confirmation below
removed, seed 65 of `raft-groups` loses a commit; with only its floor removed, seed 3.

## A restarted replica

| Option | Result |
|---|---|
| Wait until a current leader has caught the replica up | Unsafe alone. A deposed leader and a rolled-back follower are a majority, and the leader cannot know that it is deposed without a third node |
| A new Raft id for each start | Needs a membership change, and so a majority that has not restarted. Nothing starts after a total power loss |
| Ask enough voters to intersect every quorum | The same as asking all, with three voters. With five, the voter that was not asked can still count an acknowledgement of the old process |
| **Ask every other voter** | Chosen. It adds one round trip and two syncs to a start |

The replica takes the highest term and the latest log end of the replies. It need not wait for those entries: it only refuses to vote
for a log that ends earlier. My first sketch recorded a random nonce for each start. Two clones can then each win at one voter, and
form two disjoint majorities. Starts are therefore numbered, and each reply carries the starts that its sender knows, so that a reply from
a voter that has itself restarted since does not count. That is the crash vector of Michael, Ports, Sharma and Szekeres, from memory.

Voters change only through joint configurations, also singly. With a simple change from {A, C} to {A, C, D}, C and D can commit
while A does not know that the change is committed, and a rolled-back C would ask A alone.

## An empty replica keeps its id

The plan was a new id for an empty or damaged replica. A counterexample changed that. C is down and demoted, so A and B vote. A's disk
is lost. B has every commit, and only one of three replicas is lost, but adding a new id needs A's vote. The same deadlock arises when a
voter needs a snapshot and the third node is gone.

The confirmation already handles any amount of forgetting, so an empty replica goes through it under its old id, which is a hash of the
node's name. It knows that it has lost something, so one unnoticed rollback elsewhere would make a majority. It therefore accepts only
voters that are themselves confirmed. What remains is the double fault: one log lost, and another node restarted before the first is
back or demoted. No evidence separates that restart from a rollback, so the instance waits.

## Formation

An empty disk does not show whether this is the first start. A majority of empty nodes looks the same as a group that has lost its majority
while the third node is down, so three listed nodes must all answer. That costs a first deployment in which one node never starts.

Asking every candidate blocked the first start of large services, in which some host always has broken links. Tolerating one silent node
without conditions formed a second group in 1 of 12,000 seeds, after a lost majority. Tolerating it only if no group knows it blocked the
broken hosts again. Tolerating any number of silent spare nodes formed a second group after a single lost disk, when the placement had
just changed and both other replicas were down. One silent node is now tolerated if a spare answers, and either no group knows the silent
node or none knows an earlier process of a node that has answered. An instance with two unreachable candidates waits.

A group forms as one voter, and commits nothing until it has all its voters. One path then serves new and existing databases. A disk from
the time when an upgraded database was its own sole voter needs no confirmation. It asks for one second, and is discarded when it meets the
grown group. If it reaches nobody, only its peers' positions protect it, as with one copy.

## Snapshots

Raft's snapshots are one message, and the log must be kept until that is installed: 40 s of it for 5 GB at the default rate. Here each piece
carries the entries up to the file's current position and then the next pages, and the receiver replays the entries over the pages that
it has. The leader keeps no more log than for a follower, and holds no read transaction.

## Time

Raft draws its election jitter from `crypto/rand`. Only leaders are ticked, for heartbeats, and the package starts each campaign itself.
Its clock counts its own ticks, so a paused or starved process does not blame its peers. That also lets the simulator suspend all
heartbeats while a cluster is idle. A seed of `lost-machines` then covers 2.3 virtual hours on average; before, one of 3.7 hours ran into
the limit of 3 million events.

## Overload

`fleet` on 100 one-core hosts collapsed: 2,050 elections, 1,236 transfers, 629 leaders that stepped down and 592 snapshots in six minutes.
Commits took about 50 ms there, against 7 to 14 ms on two cores, and whole hosts were silent for seconds. The timeouts followed only each peer's
longest recent silence. That learned nothing, because a connection was closed after 2 s of silence, which the peer took for an exit. Each
failover was then followed by a move back, and each demotion by a snapshot.

A longest silence cannot tell overload from a fault, and a pause must not slow the next failover. A mean of bounded samples can: a pause is
one sample. The election timeout is now 150 times the mean queueing delay of commits or ticks, from 1 to 10 s, and each node reports its own.
The demotion timeout is ten times that, and an unforced move waits six times that. The factor comes from those two runs alone.

## What the tests found

`raft-groups` runs about 20 seeds per core-second and `lost-machines` 1.5. Each found bugs that the other did not.

| Bug | Found by |
|---|---|
| A new Writer in the same term proposed a change on top of its predecessor's uncommitted one. The only one that could corrupt data | `raft-groups`, 1 of 3,000 |
| A leader could not send a snapshot before its first commit, which needed that snapshot | `raft-groups` |
| A log that was cut back to the group's formation acted as a sole voter | `raft-groups` |
| The same log took a connection that its peer had reset for a refusal, and did not wait for that peer's reply | `raft-groups`, 1 of 15,000 |
| A clone's claim superseded a follower, which learned that only in the next election | `raft-groups` |
| A snapshot needed a checkpoint from an engine that waited for the snapshot's receiver | `lost-machines`; the first one's databases checkpoint at will |
| One flipped bit in a read on each of three nodes discarded three intact databases for good | `lost-machines`, 1 of 12,900 |
| A deposed leader on a full disk fenced itself on its successor's position | `lost-machines`, 1 of 12,900 |
| `GetStats` hung without a majority, and a reopened engine took an `Update` before its hooks | `lost-machines` |
| Most snapshots began again, because the transport lets a small frame overtake one above 256 KiB | Real processes only. The simulated network keeps the order |
| A leader sent a damaged page over a good copy, and then could not hand over in a joint configuration | The independent audit |
| The batching follower got every entry at once | A script that counts syncs. Every seed passed |
| Raft drops an append that begins below the follower's commit index, which stalled a handover for two heartbeats | The time bound of `failover` |

The mutation `second_bootstrap`, which replaces `hasEnoughAnswers` with `true`, was once caught at seed 313, and is no longer caught in 8,000 seeds.
The probable reason is a second guard: a forming group commits nothing, and yields to an established one. The mutation was removed from the list.
Four scripted tests fail with it, among them `TestEmptyMajorityDoesNotFormSecondGroup`, but the random schedules do not test that rule.

## Damage in the middle of the log

A review found that a damaged batch ended the log like a torn one, so a sole voter dropped its later synced commits without an error. A test
that damages the earlier batches confirmed it. A batch is written only after the previous one is synced, so an intact later batch proves damage.
Checking the next batch against the damaged one's stored checksum was rejected, because it misses a damaged length, checksum or whole sector.
Instead each batch can be verified alone and has a magic value to search for, which adds 20 bytes. It names the use of its file by an id that
starts at random, since a user's data could imitate the sequence number. The first batch of a file has the other file's last checksum, which reveals
a damaged older file before the checkpoint. The latest readable state decides who is a sole voter, because every group begins as one. Any other
replica truncates the file and is confirmed as after a rollback. Damage that includes the last batch still looks like a torn write.
