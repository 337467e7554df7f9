# Verdicts on leads about recoveries

These come from reading the code, unless a row names a script or links a fix.

| Lead | Verdict |
|---|---|
| `backup` copies an empty, unconfirmed database | [Fixed](bug-backup-of-unconfirmed-database.md) |
| A repeated `recover` drops lost effects | [Fixed](bug-repeated-recover-drops-lost-effect.md) |
| `resolve` ignores a retired peer's successor | [Fixed](bug-resolve-ignores-successor-of-retired-peer.md) |
| Instances that are recovered in turn cannot be recovered again while they run | No longer true: `restores/repeated-recover-lists-resolved-call-as-lost` repeats the recovery of a running instance |
| A recovery in a second deployment retires the real databases | That deployment now needs `init --force` (`known/init-creates-second-deployment`). Not tried with that flag |
| A backup older than `Retention` gets only `unaccounted` periods | True, and the report and exit code say so. The records no longer exist |
| A repeated `recover` lists the same `lost_effects`, and extends `unaccounted.until` | Intended: it replaces a lost report, and the period is an upper bound |
| A repeated `recover` has an empty `recovered` | True. That list asks nothing of the operator |
| The first node's restored file wins over a newer backup | True. The other backup is kept and reported, but a later one on that node overwrites `FILE.unused`. Not changed |
| `retire --address`, `-i` and `-s` skip some of its checks | Not tried |
| An idle instance keeps serving after a forced recovery has retired it elsewhere | Not tried |
| An abandoned write rewrites synced blocks; another program writes a replica after a failover; a shard moves before its rows | Not tried |
