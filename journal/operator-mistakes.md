# Operator mistakes under init, locks and generations

A model tester who had written none of these rules ran about 45 scenarios on real processes, with the `callkernel` command, and followed
the advice of each refusal. Each scenario ran once or twice, on loopback with listed nodes.

## Found and fixed

| Mistake | Result | Fix |
|---|---|---|
| `retire` while the nodes were only stopped, or a second restore of a stopped instance's backup | `recover` failed with the error that recommends it, so the intact rows were out of reach. The machine applied the fence of the generation before it knew of the recovery | It applies that fence after the recovery has started |
| A restore drill of a single copy with `recover --database --listen` | Exit code 0, and the running instance was fenced. Only replicated instances refused | The recovery probes the instance's address, as a quarantined copy does. A TCP probe was rejected, because a port forwarder accepts connections without a process behind it |
| `init` against single copies of b445def9 from two checkouts | Two random ids, both reported as existing. Nodes that got different locks refused each other | The id is a hash of the schedule owner's incarnation. The cost: plain file copies of those databases get the same id, as the copies of a replicated service do |
| `drain` without the lock file | Exit code 0 and "is removed", but no lock was written | The command gets the lock from the instance |
| `drain --undo` with an older lock, after a complete drain | The instance accepted 5 calls, which stayed open once the other lock arrived | A complete drain is final at the instance |
| `retire --remove` while all nodes of the service were stopped | The name was final, despite three intact replicas | It needs the nodes' answers |
| A single copy without its lock or its volume | `status` said "does not serve instance" or "The replica is starting", and omitted the node's own explanation | It prints both |
| `backup` of a stopped single copy, by a symbolic link or from inside `PATH.replicas` | It found no log, and recommended `--allow-stale`, which omits the log's commits | It resolves the path |
| `Development` on the disk of b445def9, and then off | The only advice was an empty disk | It names the way through backups, which kept all rows |
| `recover` of a retired single copy | It replaced its successor without `--force` | [It refuses](bugs/recover-retires-successor.md) |
| `init` without any lock after the loss of all disks, and then `init --replace` | The empty instances ran without a fence | [It fences them](replace-fences-every-instance.md) |
| A lock that replaces the id reaches the wrong service | Correcting the file did not end the outage | `docs/init.md` has the way back |

## Tried without lost rows or a wrong answer

- `init`: three at once; with paused nodes; with the lock after the loss of all disks; on half-upgraded services; on an upgraded node without its volume;
  `--replace` three times, from two checkouts, and after a second loss; the replaced disk as a backup.
- `retire`: repeated; with `KeepOldFormats`, which tells the peers and then times out; followed by a restore; racing with `recover`; two of three retired disks returning.
- `recover` of a spare copy of a replicated instance, and one that fails because its address is in use.
- Separating nodes from instances under load, with kills, with single copies, and back again: each of 6,820 keys had one row at its owner.
- Single copies: `cp -a` and its advice; a move of only the database after a kill; a deleted database or log; two rollbacks to b445def9
  with three upgrades; `VACUUM`, also on three replicas.

## Left as it is

- If only the log of a crashed single copy is rolled back, `backup` and a start both drop the later commits of the WAL. The instance is then fenced by its peer.

Not tried: nodes from DNS, a new mount or device number (the file identity omits the device), and `force` after `VACUUM`, which was not needed.
