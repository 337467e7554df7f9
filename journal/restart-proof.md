# Restart proof, demotion and timeouts

## The problem

At b70e4a4 every start asked every other voter, because its disk may have been rolled back. With one kill every 2 to 5 s and 1 to 15 s of
downtime, `testbed run crash-loop` had a `stalled_share` of 0.38 (in 40 s). A lost disk and any other crash within 10 s needed `force`.

| Option | Result |
|---|---|
| Ask only a majority | Two histories in 45 of 3,000 seeds of the prototype |
| Demote sooner | Leaves two voters, so a 25 s partition and one lost disk stop an instance that has two intact replicas |
| Prove on tmpfs that the log is complete | Chosen. In the prototype's simulated crash loop, stalls fell from 45% to 1.3% of the time with a majority |

## The rules, and what breaks without each

`go run ./internal/testing/sim/mutation NAME` shows each.

| Rule | Mutation | Effect |
|---|---|---|
| 1. Pending before the write, synced after the sync | `pending_checksum_is_not_stored`, `synced_checksum_lags` | A crash during a sync has no proof; a rollback by one batch passes |
| 2. The log ends at one of the two | `any_checksum_is_a_proof` | A rollback passes |
| 3. Only after a confirmed start | `unconfirmed_start_is_proved` | A rollback and then a crash pass |
| 4. Keep the generation and the floor | `proved_start_raises_generation`, `proved_start_forgets_floor` | An abandoned host, whose proof still matches, forms a majority |
| 5. Starts travel with promotions | `promotion_omits_starts` | The same through a promoted learner. b70e4a4 has this fault with a paused process |
| 6. Sync the term before requesting votes; reset the backoff | `vote_is_requested_before_sync`, `new_start_keeps_backoff` | A term could be led twice; a returning voter waits up to 2 s |

## The file

- I first mapped the descriptor that held the `flock`. A test that kills a child and reopens its proof failed: the mapping kept the lock after `wait`
  had returned. The mapping now uses a second descriptor.
- The name is a hash of user, node and path, and the inode is stored inside. With the inode in the name, each replaced disk would leave a file.
- `Close` keeps the file, since a planned restart needs it too. So the files of deleted logs are removed by the next start on the host, and those of
  the last test stay until then, at 4 KiB each.
- The prototype retried a locked proof on each tick. Only a clone at the same path can hold it, so that is gone.

## Versions

b70e4a4 refuses any first hello but version 1, and any unknown kind. It ignores a second hello, so the first frame has one per version. A new log version
is announced by a header record in the middle of the old file, which b70e4a4 refuses with its version error. Rotating at once was no option, because the older file may
still be needed.

## Snapshots in a crash loop

Memory kept 128 MiB for a follower that was down, but a restarted node had only its two files of 4 MiB. As leader it then made the others trim to its own base.
Now a rotation waits, up to the existing bound of 64 MiB, while memory retains entries of the older file.

"Another process acts as this replica" came from a node that was removed and added again. The voters had dropped its start, so it began at generation 1, and a member
that was behind still knew a higher one. An empty replica now takes its generation from the configuration's index. My first test passed on b70e4a4: the removed
replica's pre-votes had put its start back into the voters' tables.

Two seeds then showed the rest of that kind. An empty replica does not log its start, so a process that crashes can leave a later start with a learner alone. In `raft-groups` 12738 (cd15127) that
start superseded a voter only in the election after a lost disk, which made a double fault; voters now compare starts whenever they change. In 20637 (5da1c01) it caused the warning. I had limited that to a higher
generation, but two crashes raise it. It now needs a member that had replied with the present start. That was not enough either (101563 and 108286 at f1255ad), since members relay starts.
So an empty replica now logs its start as soon as it knows the configuration, which removes the cause.

## Silence across leaders

A count per term never reaches 60 s in a crash loop. A count per connection misses a node that answers pings with a stalled disk. So heartbeats and reports carry the silences of
each group, and the longest wins. That was wrong for a leader that returns from a partition, since it took everyone for silent. A leader that has seen the last response itself
now overrides the others.

## Demotion before a shutdown

The design demotes every silent voter before another node's graceful shutdown. With that, 11 of 200 `operator` seeds broke G11: three nodes stop in turn, the second demotes the
first, and the first two to return have no majority. A voter now keeps its vote if its host closes or refuses connections, because then only its process is down. And a node that leaves for
good demotes nobody, since the silent voter's return is then the only way to a majority.

## The vote of a node that leaves a service without a spare

0509800 demoted such a node before its `Shutdown` returned nil, so that a deleted disk blocks no reboot. But a node from DNS cannot tell a restart from a
scale-in, so every rolling restart ran on two voters. 26 of 15,000 `operator` seeds at 6299493 then broke G11: the node had returned, and one of the two
voters was down. I had expected a promotion whose commit the followers had not learned. No seed showed that.

| Option | Result |
|---|---|
| A returned learner C completes a majority with voter B while voter A is down | Unsafe. B and C commit, B is rolled back, C is cut off and A returns. A and B see exactly what they see when C is gone for good and B has rebooted, where they must continue. One rollback would lose commits |
| Keep the vote, and return `ErrReplicasNeeded` | Every rolling restart of three nodes would report an error |
| Demote at once only if the node's own directory or DNS answer has dropped it | Chosen |

Any other departing node keeps its vote for 10 s, or for 1 s once its host is silent, since it then has no proof to return with. The price is that window: if
its disk is deleted and another node starts without a proof within it, the instance waits for `force`, and loses nothing. The first row also shows why a
demoted node that returns cannot help while a remaining voter is down.

## Add before removing

In `raft-groups` 109258 (f1255ad) a leader with unnoticed damage seeded two new voters, and both intact copies were removed before the new ones had compared their checksums. Real databases also
check each page that a snapshot reads, but the rule costs one tick: an old voter now stays until every new one is verified.

## Long round trips

I expected that a longer hello timeout would suffice. But nothing measured a steady round trip: commit delay is relative to the fastest commit, and pings are pipelined. A new leader
would step down before its first reply. One ping a second now carries a timestamp, and the shorter of two samples counts, so that one pause changes nothing.
The hello timeout doubles on each expiry, since a fresh process has measured nothing.
