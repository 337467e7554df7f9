# Mixed versions only with b445def9

## The problem

Every release could run beside all earlier ones, down to wire version 2. Seven known issues existed only while a node of 0579392 led an instance or
voted, and two of them lost data. For each, the bug file argues that no upgraded node can repair it: the old leader has already committed or dropped something.
The mixing also cost a second behaviour at 52 checks of the database format and about 25 of the wire version, most of which no test ran against a real old executable.

## The rule

Only b445def9 runs beside this release. Older services stop all their nodes for the upgrade. Stored data of every release still opens.

- A database gets at least format 7 when it is opened, and a peer needs wire version 5.
- One gate per service raises the format to 8. It opens when all nodes report that they read it, none has `KeepOldFormats`, and the service has its lock.
- An instance offers wire version 6 only once its database has format 8. So new messages need one check, and a rollback never meets them.

## Options

| Question | Options | Choice |
|---|---|---|
| How to tell 0579392 from b445def9 | Their greetings and replication frames are equal. Only the report differs, in `database_format` | See the next rows |
| | Admit a node by name after its report | Rejected: after a rollback under the same name, replication connects before the new report arrives |
| | Match the process id of the report with that of the replication hello | Impossible: b445def9 draws the two separately |
| | Read one report on the link that is to carry replication | Chosen. A link belongs to one process. It costs a round trip, or 250 ms if the old node dials, and nothing between upgraded nodes |
| How a session gets version 6 | Repeat the `Hello` on the open session | Rejected: a frame can be lost, and the two sides would then disagree |
| | Close all sessions when the format rises | Chosen. It costs one reconnection per service and upgrade |
| Where the operator keeps the old formats | In the directory file | Impossible: b445def9 refuses unknown keys, and shares that file during the rollout |
| | In the node's configuration, reported as format 7 | Rejected: after the gate, the others would take such a node for one that cannot read their databases |
| | In the configuration, with its own field in the report | Chosen |

## What went wrong

- The first gate let a single copy stay at format 7 for ever. Only the first node dialed the others, and it stopped when it had opened the gate, so a node that
  crashed at that moment never got the record. 5 of 400 seeds of the simulator's scenario for holds showed it. A node below the latest format now dials the first node.
- The gate did not wait for the lock. A service that was upgraded without `init` would have run nothing, and yet have recorded format 8, which makes b445def9 report itself as outdated.
- The simulator of Raft groups still emulated replication protocol 1 after its removal, and failed with malformed frames.
- The fixture of format 8 was first only its database files. A single copy now commits through its log, so those opened as restored backups. The fixture includes the logs.

## Evidence

| Run | Result |
|---|---|
| `upgrades/rolling-upgrade`: 7 processes of b445def9 under load, kills and pauses, services in random order, with a single copy and three rollbacks | No violation |
| Audit with `--upgrade-from b445def9`: 163,498 calls and timers, with power loss, partitions and full disks | No violation of 76 promises |
| Testbed `upgrade` and `upgrade-replicated` from b445def9, the latter with 43,055 calls | No violation. Its slowest failover took 1.33 s |
| The API tests and 150 simulator seeds, in a build whose gate never opens and whose codecs panic at a field of format 8 | No panic. That build predates `Meta.IsRemoved` |

## Cost

- An upgrade from 0579392 or older stops a whole service, and has no rollback. Calls between services wait until both are upgraded.
- The removal deleted 556 lines of product code and added 197, most of them the same statements without their condition. The gate, the refusal and `status` added 319 and deleted 53.
  The net reduction of 93 lines is far below the estimate of 400. What remains reads stored data, or the forms that b445def9 still sends.
- Eleven scripts lost their triggers, which needed the mixing. They assert the refusal on one shared workload.
- Each commit gains an atomic store and a comparison, whose time was not measured.
