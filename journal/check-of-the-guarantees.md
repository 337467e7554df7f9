# Check of the guarantees

Formation, replay, the commit path and failover had all changed since b445def9, and every checker had been changed with them. A model
tester that wrote none of that code listed the promises of the requirements and the documents, and wrote `internal/testing/historycheck`
from those and the Go documentation. It read the library only afterwards, to plant bugs. It shares only the loop-mounted disks with the audit.

```sh
go run ./internal/testing/historycheck --seed 1   # as root; about 12 minutes on 10 cores
```

## Design

Two services call each other and themselves, with mutual TLS, three replicas and real `init`. One has four instances on three nodes,
and the other one instance on each of four nodes, so it has a spare. Each of ten scenarios starts 150 orders a second, on Zipf keys
(exponent 1.2). Effects go to a table without a unique constraint. After the load, the rows are read before and after a power loss of all hosts.

| Decision | Reason |
|---|---|
| Clients are outside the nodes, on Unix sockets | They outlive each fault, so what one node returned is compared with later reads at all others, on one monotonic clock |
| Hosts are network namespaces, and faults drop packets | A proxy acknowledges bytes itself, so it cannot show a one-way partition or a silent power loss as TCP meets them |
| Each execution draws a nonce, and returns it | A response or a query from an execution that did not commit then differs from the rows |
| Handlers write before they fail, and one ignores its context | Only the kernel keeps such work from committing |
| An early result is forced | The callees are paused, 24 calls are bound, the leader is cut off from its followers and those from the callees, and the callees resume. The leader returns outcomes that it can never commit. Eight kinds of read then go to every node, through a second fault. In two variants the leader instead kills or stops itself as a wait returns |
| An old or empty disk meets a stale follower | The two are a majority that lacks confirmed commits |

## Verdicts

The counts are those of seed 101 on 8826c0d7: 251,261 calls and 2.9 million operations in ten scenarios, in 10.6 minutes on six shared cores.
The final code, 1bf2d1c2, differs from that only in the verification of archives, which these nodes never run. Earlier commits and other seeds made
705,000 more calls, of which 9,600 under the race detector, also without a violation.

| Promise | Checks | Verdict |
|---|---|---|
| G1 a done call has one effect, and any other call has none | 535,667 | holds |
| G1 a call is saved if and only if its transaction commits | 633,447 | holds |
| G1 a response is that of the execution that committed | 281,966 | holds |
| G2 every saved call ends | 251,261 | holds |
| G2 all clients see one final state | 1,187,881 | holds |
| G2 a call fails or is cancelled only for a cause that its client gave | 1,069,025 | holds |
| G3 Stopped is true for exactly the request that stopped the call | 118,856 | holds |
| G3 a cancel is saved if and only if its transaction commits | 161,162 | holds |
| G3 nothing cancels a call past DisableCancel | 8,036 | holds |
| G4 no read shows a lower revision than an earlier one | 1,751,621 | holds |
| G4 one revision is one status | 904,670 | holds |
| G4 every read after a returned wait shows the final state | 1,354,891 | holds |
| G4 the same, at another node than a leader that returned it without a majority | 2,504 | holds |
| G5 an idempotency key gives one call, and refuses another request | 491,940 | holds |
| G5 an expired call stays finished, with at most one effect | 11,317 | holds |
| G7 nodes without a majority or their lock confirm nothing | 3,262 | holds |
| G7 a query returns committed data, at least as new as any earlier response | 83,584 | holds |
| G8 no call is in doubt and no instance is fenced | 4,210,734 | holds |
| G9 a saved call is known to every later request | 1,978,770 | holds |
| G9 each account has an unbroken sequence on one instance, also after a power loss | 316,741 | holds |
| G9 no process exits by itself | 10 | holds |
| calls with one ordering key take effect in commit order | 10,285 | holds |
| OnResult commits once, with the call's outcome | 25,053 | holds |
| a committed timer fires once, and any other never | 12,562 | holds |
| Do returns one result and key to all attempts of a run | 126,596 | holds |
| signals arrive once and in order | 13,102 | holds |
| a done parent has exactly the children that it saw | 70,145 | holds |
| each done child of an aborted parent is compensated once | 33,114 | holds |
| OnAbort commits once for each started run that is not done | 42,037 | holds |
| a failed call has one re-drive, which repeats only what was undone | 25,483 | holds |

| Further promise | Verdict |
|---|---|
| G6, G9: no fault needs an operator | Holds: after each one, every node was ready within the limit of two minutes |
| G8: an old or empty replica catches up first | Holds, by the rows above, in `disks`, `overlap` and `long-outages` |
| G10: a disk may be lost once all nodes are ready; `Shutdown` and a repeated `init` lose nothing | Holds: each fault starts as soon as its service is ready, after at most 2 s |
| A missing, truncated or outdated lock, or a foreign one of a peer, has no effect | Holds, also through a restart of the service. An empty node with such a lock of its own service joins once that is corrected |
| Under a foreign lock a service runs nothing, and continues once it is corrected | Holds, from 4 s after the change |
| A rolling upgrade from b445def9 with open calls, a rollback before the format gate, and a second upgrade | Holds, with kills, pauses, partitions and power losses in between |
| G11: commits continue within 2 s of a kill | **Missed in at least 2 of 4 kills, at 4.2 s,** while five scenarios and a build shared the six cores, at a load of 100 to 200 on the machine's 32. G11 excludes saturated hosts, but that cause is not confirmed: a passing run deletes its record. `processes` alone, with the same seed, took at most 1.1 s in 6 kills. Earlier runs took at most 0.9 s in 9 kills and 2.0 s in 6. The measure includes the wait for an instance's next order, and in `overlap` the faults of the other service |
| The library, fetched from a local git URL into another module, runs `docs/service.md` through `docs/first-cluster.md` | Holds on 1bf2d1c2: 4 charges |

### Not exercised

| Promise | Why, and what covers it |
|---|---|
| G5: a duplicate *frame* after GC is refused | TLS cannot replay one. The late duplicates here are resubmitted keys, and the messages of leaders that were paused or muted past the retention of 1 s. The planted bug `dedup_ends_with_gc` was not found, so none of them reached that check. The simulator and the testbed's `retention` replay frames |
| G6: clock steps | The audit's `--clock-steps` |
| G8: cloned and damaged disks, lost majorities, single copies, `force`, `recover`, `retire`, `resolve`, `init --replace` | The audit and the reproductions |
| G10: scaling, drains, DNS, five replicas, Kubernetes. Full disks | The audit. The walkthrough above adds and removes one node |
| b445def9 refuses format 8 | The audit's `--upgrade-from` |
| G4 over HTTP and the admin API, and status reads inside handlers | Go tests only |
| Archive, restores, pause, terminate, rate limits, callbacks, PostgreSQL, purge | `internal/testing/featureaudit` |
| Schedules, wait cycles, deploys that change steps, payload types, migrations, SQL libraries, refusals of certificates, size limits | Go tests and the simulator |
| Scale, backlog, overload, GC rate, latency, and the times of a failover other than after a kill | The testbed and the benchmarks |

## Does the checker find violations?

`verdict/report_test.go` corrupts a valid record once for each of the 30 promises. Sixteen of the simulator's mutations were also built into the
nodes with `--overlay`, and each ran one scenario once, with `--duration 30s`.

| Planted bug | Scenario | Result |
|---|---|---|
| `inherited_call_is_shown` | `early-results` | 3,046 violations of G4 |
| `view_shows_inherited_call` | `early-results` | 778 of G4 |
| `view_shows_deferred_call` | `early-results` | 785 of G4 |
| `signal_reads_unconfirmed_call` | `early-results` | 219 of G4 |
| `deposed_leader_answers_reads` | `network` | 7 of G7 |
| `foreign_lock_is_ignored` | `locks` | 355 of G7 |
| `caller_decides_cancel` | `processes` | 1,166, of G1 to G3 and three hooks |
| `late_child_not_compensated` | `processes` | 12 of compensation |
| `call_is_redriven_twice` | `processes` | 1,090, of G1, G2 and re-drives |
| `log_is_not_synced`, `restarted_voter_votes_at_once` | `disks` | The run fails, since a service does not become ready |
| `reply_before_majority`, `no_cancel_check_at_commit` | `network`, `processes` | The run fails, since a node or an instance no longer answers |
| `dedup_ends_with_gc` | `retention` | Not found, as above |
| `deferred_call_is_shown` | `early-results` | Not found. The writer applies returned outcomes before each input, which probably leaves only a wait that returns during a transaction function |
| `timeout_clears_inherited_mark` | `early-results` | Not found. It needs a successor whose session to the callee opens and then goes silent, and here none opens |

## Findings

- **`callkernel calls list` failed during a planned move,** with "no node runs the instance", when the walkthrough ran it just after a rolling
  deploy. The search took one answer from each node, of up to 250 ms of age, so it could miss an instance that was handed over. Since 745692f2 it is
  repeated for up to a second while the reported leader answers.
- **`Tx.Redrive` was refused for a pending `OnResult` hook,** 36 times under seed 2, only in scenarios with repeated kills, and up to 11 s after a fault. That fits the
  documented search for a function that kills the process, which separates the hook from the final state. It was not traced further. Every hook committed once.

## Wrong guesses

- The prefix of a call id was taken for its instance. It changes with each leader, which made one recovery look like 7.7 s instead of 0.4 s.
- Six waits of one burst each stopped their process, so the node stayed paused after its one resumption. One wait does that now.
