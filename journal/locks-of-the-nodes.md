# The command compares the directory with the lock of the nodes

## Problem

The command derived the instances of a service from two local files. With an edited copy of the directory, which has no lock beside it, `backup` saved two of four instances and
exited with 0, and `status -d` approved a file that no node could start with. An outdated directory with its outdated lock has the same effect after an instance has been added.

## Options

None of the rejected ones was built; the reasons come from reading.

| Option | Why not |
|---|---|
| Refuse a service without a lock file | A program that uses `Directory.SetLock` has no such file, and two outdated files still pass |
| Ask each service for its lock before the command begins | A service whose hosts drop packets adds a whole `--timeout` to every command, and a shorter wait would skip the check just when nodes are slow |
| Put the lock into `NodeStats` | That type is public, and metrics read it often |
| **Ask the node that is about to get a request** | Chosen. It adds one request per node, shared for a second, and no request can pass unchecked |

The local lock and the node's are merged first, since either can be the later one during `init` and `drain`. A command is refused only if it would miss instances or the ids
differ. A directory with other shards or another `keyed` still reaches every instance, so only `status` reports it. The commands that inspect or repair nodes are never refused, because
an operator needs them while the locks differ.
