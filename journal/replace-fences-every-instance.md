# `init --replace` fences every instance

## Problem

`--replace OLD_ID` fenced only the instances that it created. A service that an `init` without the lock had created anew
[kept running](bugs/replace-adopts-recreated-service.md), and the new lock admitted it to the peers of the lost one.

## Options

None was measured. They were compared by the commands that an operator needs.

| Option | Outcome |
|---|---|
| Refuse while a node has a replica under any id | Safe, but a service with new rows must be backed up and emptied. If some peers have each id, every `--replace` names the other |
| Discard the new service if no node has had its lock | A follower without a lock can hold the commits of a node that had it and has lost its disk |
| Store the replaced ids in each database | A new field, and no fence before format 8 |
| Raise the generation of every instance in the lock | Chosen. The file that admits the new id also fences it, at its nodes and its peers, and no row is deleted |

A service that was created from backups or by `--replace` has been fenced already, so its generations stay. So does a repetition's.
The first version needed `recover --force` even for a database that had never run, because the recovery confirmed it before it checked the generation.
The adoption of a b445def9 service raises nothing: that release ignores locks, and has fenced what it created anew by its own rules.

## Related cases

| Case | Finding | Rule |
|---|---|---|
| `locks` seed 7000684 | A node of a listed service got replicas before it had saved the new id, crashed, and took the id of the old lock. That blocked `--replace`. After a plain `init`, it could have run an empty first database under the old lock | No group is created until every node has saved the id |
| A drain before format 8 | The database could not store the removal, so `--undo` with an older lock made the instance accept rows that the newer lock then put out of reach | A name is removed only from format 8 on |
| A name that b445def9 has drained | No lock has it, so `init` accepts it as a new instance. It gets no shard, and the drain had left nothing open | None, by reading only |

The cost is about 45 lines of product code, none on the commit path.
