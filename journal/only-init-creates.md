# Only `init` creates a service, and a lock records it

## Problem

At b445def9 a node decided by itself whether its service was new. It asked its own nodes, then surveyed the other services, and then let each
new database wait for confirmers. Callers told staging from production by comparing directory hashes, and a second deployment isolated itself
once most of its instances were fenced. Each inference had an input that fooled it, and six known issues remained. Three had been closed as
"no fix is possible". That was true only while a first start needed no command.

## Decision

`callkernel init` draws the id and creates the groups. A lock file beside the directory records the id and the instances. A node creates no instance
of its lock except from a restored file, runs none unless disk and lock have the same id, and refuses peers with another id.
[The manual](../docs/init.md) has the behaviour.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who picks the id | `init` | An id in the directory or the certificates is copied to staging with them |
| Where the lock is | One file for each service | A key in the directory, which b445def9 rejects. One file for all, whose damage would stop every service |
| A stale or missing file | Locks of one id merge monotonically, and nodes store the result | Trusting the file, under which a reverted ConfigMap is an outage |
| A file with an unrelated id | It replaces the accepted lock only while that is unused | Always keeping the first lock, which makes one wrong distribution permanent |
| Two `init` at once | Every node names the first requester, which draws once all have named it | The first node by name draws, which needs a full mesh in a listed service |
| A founder is lost | The next `init` discards the groups and draws a new id | Forcing the groups under the same id. A partition could then finish the same id twice |
| Whether an empty database is the first | Its group's lineage equals the group id | `Record.IsRestored`, which also fences instances that are added later. `Continuation`, which changes how groups conflict |
| A peer without a lock | Its link stays open without streams | Closing it, after which `init` cannot read the id that the peer stores |

Neither option of a row was measured against the other. The rejected ones fell to the arguments above before any code was written.

## What went wrong on the way

- Two nodes from `Open` never exchanged a greeting, so no id was checked between them. Every link now greets before its direct stream opens. Such a
  link must close with that stream, or each refused dial would leave one behind.
- `init --replace` hung on five single copies. They have no neighbors, and trust a request only on a connection that they have dialed. They now dial a requester back.
- The confirmers had hidden a race: a new database whose peer's `Hello` was rolled back became active without the predecessors in that `Hello`.
  `TestNewDatabaseIsConfirmedOnlyTogetherWithItsPredecessors` failed when they were deleted.
- `Development` made the scripts about empty disks and staging fail, as it should. They now run `init`.

## Cost

- A first start takes one more command, and every service needs the lock of each service that it exchanges calls with.
- A connection between two nodes from `Open` takes one more round trip. The first `Hello` of a b445def9 node is dropped and repeated.
- A restore no longer creates the instances that have no backup.
- Until a b445def9 service has its lock, upgraded callers accept any of its nodes, without the directory hashes.
- A program that uses `Open` must start its admin server before `Migrate`.
- The four commits added 3,100 lines of product code and deleted 1,863. The estimate was 450 and 750: it had no stored locks, no admin route, no upgrade
  of b445def9 and no restart of a formation. The commit path is unchanged.
