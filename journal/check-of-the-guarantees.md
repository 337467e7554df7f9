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

The counts are those of seed 202 on the final code, 5303b90d: 247,331 calls and 2.9 million operations in ten scenarios, in 10.8 minutes on six shared
cores. Other seeds on earlier commits made about a million more calls, of which 9,600 under the race detector, also without a violation.

| Promise | Checks | Verdict |
|---|---|---|
| G1 a done call has one effect, and any other call has none | 527,916 | holds |
| G1 a call is saved if and only if its transaction commits | 623,881 | holds |
| G1 a response is that of the execution that committed | 277,520 | holds |
| G2 every saved call ends | 247,331 | holds |
| G2 all clients see one final state | 1,166,895 | holds |
| G2 a call fails or is cancelled only for a cause that its client gave | 1,052,102 | holds |
| G3 Stopped is true for exactly the request that stopped the call | 114,793 | holds |
| G3 a cancel is saved if and only if its transaction commits | 156,327 | holds |
| G3 nothing cancels a call past DisableCancel | 8,253 | holds |
| G4 no read shows a lower revision than an earlier one | 1,712,597 | holds |
| G4 one revision is one status | 884,556 | holds |
| G4 every read after a returned wait shows the final state | 1,320,038 | holds |
| G4 the same, at another node than a leader that returned it without a majority | 3,460 | holds |
| G5 an idempotency key gives one call, and refuses another request | 504,375 | holds |
| G5 an expired call stays finished, with at most one effect | 10,192 | holds |
| G7 nodes without a majority or their lock confirm nothing | 3,719 | holds |
| G7 a query returns committed data, at least as new as any earlier response | 82,219 | holds |
| G8 no call is in doubt and no instance is fenced | 4,195,624 | holds |
| G9 a saved call is known to every later request | 1,980,963 | holds |
| G9 each account has an unbroken sequence on one instance, also after a power loss | 311,506 | holds |
| G9 no process exits by itself | 10 | holds |
| calls with one ordering key take effect in commit order | 9,288 | holds |
| OnResult commits once, with the call's outcome | 24,645 | holds |
| a committed timer fires once, and any other never | 12,551 | holds |
| Do returns one result and key to all attempts of a run | 124,459 | holds |
| signals arrive once and in order | 12,897 | holds |
| a done parent has exactly the children that it saw | 69,165 | holds |
| each done child of an aborted parent is compensated once | 32,355 | holds |
| OnAbort commits once for each started run that is not done | 41,338 | holds |
| a failed call has one re-drive, which repeats only what was undone | 24,426 | holds |

| Further promise | Verdict |
|---|---|
| G6, G9: no fault needs an operator | Holds: after each one, every node was ready within the limit of two minutes |
| G8: an old or empty replica catches up first | Holds, by the rows above, in `disks`, `overlap` and `long-outages` |
| G10: a disk may be lost once all nodes are ready; `Shutdown` and a repeated `init` lose nothing | Holds: each fault starts as soon as its service is ready, after at most 2 s |
| A missing, truncated or outdated lock, or a foreign one of a peer, has no effect | Holds, also through a restart of the service. An empty node with such a lock of its own service joins once that is corrected |
| Under a foreign lock a service runs nothing, and continues once it is corrected | Holds, from 4 s after the change |
| A rolling upgrade from b445def9 with open calls, a rollback before the format gate, and a second upgrade | Holds, with kills, pauses, partitions and power losses in between |
| G11: commits continue within 2 s of a kill | **Missed in 3 of 5 kills, by up to 0.95 s,** on saturated cores, which G11 excepts: the machine's load was about 300 on 32 cores. Before those kills, the median commit already took 0.4, 0.7 and 4.5 s. Seed 101 on 8826c0d7 took up to 4.2 s in the full run, and at most 1.1 s in 9 kills when `processes` and `overlap` each ran alone. The measure includes the wait for an instance's next order |
| The library, fetched from a local git URL into another module, runs `docs/service.md` through `docs/first-cluster.md` | Holds on 5303b90d: 4 charges |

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
