# Testers' leads that needed no change of the code

| Lead | Result |
|---|---|
| A forced re-drive that expires before its handler starts is repeated without `--force` | [Already fixed](bugs/expired-forced-redrive-charges-again.md) |
| `status` does not name a full disk after a power loss | The outage did not recur in one run, with a full `tmpfs`, SIGKILL and deleted restart proofs. The other two nodes ran every instance. `status` advised to check that node's disk, and `replicas` named the error |
| A simulated crash runs deferred functions | True, and Go cannot end a goroutine without them. A fake that calls `SleepContext` before its effect has none. Now documented |
| `SetMaxOpenConns(1)` on the pool of `OpenDB` | True: the open rows of one `View` blocked a writer of another instance. `database/sql` applies that limit before the driver is called. Now documented |
| The `quarantined` row of "Find a stuck call" under `OpenNode` | The table now leads through `status`. Not rerun |
| "Move shards" omits that a long handler's re-drive is refused afterwards | Only the page on re-drives said so. Now both do |
