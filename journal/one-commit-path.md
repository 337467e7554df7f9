# One commit path

## Problem

A single copy synced its own WAL, and every other instance its node's log. Each path had its own repairs, and the WAL's were weaker. It had no checksum of the whole
database, so an outdated page passed once `PATH-checksums` was lost. It adopted other programs' writes while it ran. Its node had no record, which `init` needs.
And a directory of one node got it by default, although four kinds of rollback lose its commits in a way that nothing detects.

## Decision

1. `Open` always starts replication, and converts an existing file to a group of one. b445def9 already runs any directory that has a log, so it can return.
2. A service of one node needs `replicas: 1`. The node checks that when it opens, so no other service's `LoadDirectory` fails.
3. A sole voter syncs an empty batch after each batch, before it confirms anything.
4. A sole voter refuses a copy of its directory, and a plain copy of the database file counts as a backup. Backups do not confirm each other.
5. `backup` asks the log of a stopped node. It replays a sole voter's, and refuses any other replica.

## Options

| For the last commit | Result |
|---|---|
| Parity in the commit's own sync, as before | Repairs one block. Two zeroed blocks equal a torn write, so the commit is dropped silently |
| An unsynced marker | Lost in the same power loss |
| A synced marker | Chosen. Damage gives `corrupt`, also where parity repaired it. Erasing the marker too is a rollback |

| For a copied directory | Result |
|---|---|
| Nothing | Two outdated copies pass for reboots and confirm each other, so a finished call runs again |
| Store the file's identity in the database, as before | Needs a commit before a group grows, or the next leader takes the database for a copy |
| Give the copy a new lineage, and quarantine it | An old image of a group that has moved since would look like a fork, and stop the real one |
| The identity in `membership` | That file is saved in the background, and b445def9 drops the field |
| An empty file whose name has the identity | Chosen. It cannot be torn, and deleting it is the operator's declaration of a move |

## Cost

`Update` with one row of 100 bytes, on four cores of a busy virtual machine with ext4. Three alternating runs each.

| | One writer, median in µs | 64 writers, transactions per second |
|---|---|---|
| b445def9 | 406; 373; 381 | 71,900; 58,900; 73,700 |
| The log without a marker | 446; 453; 487 | 63,800; 49,200; 66,100 |
| The log with the marker | 751; 793; 758 | 38,300; 43,200; 49,000 |

So a single copy's commit takes twice as long, and the marker is four fifths of the difference. Replicated instances pay nothing.

The second sync [was rejected once](bugs/a23-damaged-wal-commit-is-dropped.md), because two simulated tests need 80% of the goodput at 300 ms per sync. They still miss that:
634 of 800 and 716 of 938 calls per second. Those three cases are expected failures and a known issue. With two syncs of 150 ms they pass.
Doubling `budgetPerCommitWait` and `maxBatchSizeFactor` fixed the slow callee, but the slow caller then reached only 569 of 800 and 712 of 936.

Later, six seeds showed where the rest goes. Cells are calls per second with syncs of 300 ms.

| Attempt | Fresh calls of 800: slow callee | Slow caller | Backlog of 936: slow callee | Slow caller |
|---|---|---|---|---|
| None | 572 to 700 | 629 to 746 | 768 to 892 | 898 to 957 |
| A callee with slow commits starts its window at a sixteenth of its batch. Kept | 719 to 868 | The same | 654 to 965 | The same |
| That, up to three times the window's gain on long round trips, and half as many short batches | The same | 635 to 824 | 919 to 1,090 | 710 to 950 |

The window of 64 calls needed three round trips of 2 s to open. A slow caller's still does, since the callee cannot see its commits. A slow callee's batches last 3 to 5 s, so a measurement of 12 s
varies by a quarter with their phase: 1,090 exceeds the capacity, and is no gain. Shorter batches would spend more than a fifth of the time in their two syncs.

The product gained about 600 lines and lost about 400: the writers of parity, the conversion of a running copy, and its background checkpoint. The readers of parity
and of a single copy's WAL stay for the files of b445def9. `recover --database` still writes a replicated instance's backup without a log if the node has none, because
that group cannot form while the other nodes are down.

That path was checked for a loss or a wrong report, and stays. It syncs its WAL before anything leaves, ends with a checkpoint, and refuses an unclosed replica without its log.
It accepts no transaction of the application, and a commit of its own that is lost leaves the file fenced or behind its peers. In a temporary test, the disk failed for good at each of its 18 syncs.
Each run returned the right report or an error, after which a repetition listed the lost effect. If the last commit had been written, a repetition with `--force` listed it among the earlier ones.

## What failed on the way

- The prototype broke 48 tests, and about 30 had one cause. They rolled back only the database file, which the log now brings up to date.
- A rebooted single copy waited for the other nodes of its service, and its query left a replica without data on them. After the loss of its disk, that replica kept
  it from starting again (`lost-disks`, seed 55). A listed instance that never had more copies now asks no node.
- A single copy began to tell its peers that it could hand over after a broken link, so they waited for a move that never came.
- A `View` that outlasted `Shutdown` left the file unclosed, and the log undid another program's later write. `Shutdown` now waits up to 10 s for readers.
- The overload test's p99 rose from 162 to 260 and 300 ms, against a limit of 250. I blamed the marker, but other seeds were faster than b445def9. One large backlog turn throttled
  every caller again while throttles were being lifted, and a restart that ended a second later moved that into the measurement. With congestion required for 100 ms there too,
  the four worst seeds fell from 170 to 300 ms to 68 to 76 ms.
- A discarded file was opened again at each tick instead of every 10 s. Its replica seemed to have data, so `force` refused it.
