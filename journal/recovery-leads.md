# Verdicts on leads about recoveries

These come from reading the code, unless a row names a script, links a bug or says that it was run, which means on real processes.

| Lead | Verdict |
|---|---|
| `backup` copies an empty, unconfirmed database | [Fixed](bugs/backup-of-unconfirmed-database.md) |
| A repeated `recover` drops lost effects | [Fixed](bugs/repeated-recover-drops-lost-effect.md) |
| `resolve` ignores a retired peer's successor | [Fixed](bugs/resolve-ignores-successor-of-retired-peer.md) |
| Instances that are recovered in turn cannot be recovered again while they run | No longer true: `recovery/repeated-recover-lists-resolved-call-as-lost` repeats the recovery of a running instance |
| A recovery in a second deployment retires the real databases | That deployment now needs `init --force` (`membership/init-creates-second-deployment`). Run with that flag: while the original nodes answer, `recover` is refused, also with `--force`, and they keep their rows. While they are down, it succeeds and reports the lost effect, and they are fenced when they return. [Open](bugs/second-deployment-retires-originals.md): no node can tell that from the documented recovery after the loss of every disk |
| A backup older than `Retention` gets only `unaccounted` periods | Run with a `Retention` of 2 s and 20 lost calls: exit code 1, and one period with `max_calls` 20. The records no longer exist. With the default, the report listed all 20 |
| A repeated `recover` lists the same `lost_effects`, and extends `unaccounted.until` | Intended: it replaces a lost report, and the period is an upper bound |
| A repeated `recover` has an empty `recovered` | True. That list asks nothing of the operator |
| The first node's restored file wins over a newer backup | True. The other backup is kept and reported, but a later one on that node overwrites `FILE.unused`. Not changed |
| `retire --address`, `-i` and `-s` skip some of its checks | [Fixed](bugs/retire-selection-skips-checks.md) |
| An idle instance keeps serving after a forced recovery has retired it elsewhere | [True, and open](bugs/retired-original-confirms-updates.md) |
| Another program writes a replica after a failover | Run: its row is discarded without a warning, as `docs/storage.md` says. All three replicas kept every confirmed row. Not changed |
| `adopt` on real damage | Run on a single copy. It refused a zeroed page, a wrong cell count and a truncated file, and left each file unchanged. It accepted a flipped bit in a value, as `docs/storage.md` says |
| A shard moves before its rows | Run: the new owner waits while only it has the new directory. Once both have it, calls run there without the rows. That skips step 2 of the procedure, and the new owner's directory is the only confirmation of that step. [Open](bugs/shard-moves-before-its-rows.md) |
| An abandoned write rewrites synced blocks | Not run. It needs a block device that delays a write and then tears a sector in a power failure |
