# Simulating init and the lock

## Problem

The simulator and the testbed relied on services that formed by themselves. [`init`](only-init-creates.md) had only scripted tests, by its author.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How simulated services start | Real `init`, which the cluster repeats under the seed's faults | `Development`, under which a service with empty disks is created again, so no lost-disk scenario would test the product's rule |
| How testbed hosts get the locks of other services | `Environment.ServiceID` follows from the seed, and each host derives them | Exchanging ids between hosts, which a replaced or partitioned host would depend on. The cost: an upgrade from a release that draws its ids needs a node of each service on each host |
| How other hosts learn of an added instance | They do not, since their directory suffices. A later addition extends its lock when `init` refuses | Writing it into every host's lock at the time of the fault. That preceded the creation, and `init` refused it |

## What the scenario `locks` found

Its first 500 seeds found four bugs.

| Bug | Rule now |
|---|---|
| All disks of a listed service were empty, and some nodes adopted the id of their lock. `init` through a node with a missing or stale lock joined that id, and created instances empty. They ran | Creation needs an answer from every node, the latest lock among them, and a record that has an instance |
| Locks are polled, and directories are not. So `init` of an added instance stopped every instance on each node that had not reloaded | A running node tolerates a directory that only omits an instance without shards |
| After a recovery, each node that had opened the fenced database kept its backoff of up to 30 s, so the next failover stalled | The backoff ends when another node runs the instance |
| An interrupted `init --replace` left nodes with both ids, which refused each other's links | The request reaches the nodes with the old id |

A later seed found a fifth. The files of a crashed `init --replace` passed for empty restores under the old lock, so its repetition was refused.
A node that forgets an id now also forgets those files.

One planted bug survived 2,000 seeds: an empty node that joins a foreign id. It forgets that id in the next step, so the two checks mask each other.

## What removing the surveys cost

They had opened a link from a caller to every node, which the node could probe. A leader that is cut off from a caller before their first call
now learns of that from its followers.

| Time until the call is done, 10 seeds each of 5 and 24 nodes | Seconds |
|---|---|
| b445def9, and today with a link | 1.0 to 1.3 |
| Today without a link | 2.8 to 3.5 |
| The same, with one follower that gets every search (5 and 12 nodes) | 2.5 to 2.8 |

The last would not have met the 2 s of the scenario `failover` either, and concentrates searches on one node, so it was dropped. That bound now
follows one call to the instance, and 5 s applies without it.
