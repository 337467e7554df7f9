# Exhaustive search of the state machines

The search drives two real `protocol.Machine` values. The network is the set of all messages ever
sent, any of which can be delivered at any time, so loss, duplication, reordering and replay need no
separate actions or budgets. From each new state it also drops everything in flight and requires the
pair to settle.

Machines hold pointers and cannot be copied, so each state is reached by replaying its path. SQLite
takes about a millisecond to open, which ruled the real store out here; a map-backed `Storage` takes
its place, and the simulator covers the SQL.

| Model, with one restart of each side | States |
|---|---|
| One short call, two cancels | 1,673 |
| One long call, two cancels, with `DisableCancel` | 29,859 |
| Two short calls | 43,344 |

The last two took about 40 s each, too long for every `go test`. Most states differed only in
whether a hook had run, an ack had left or a refusal existed. The reduced models make those three
immediate (7,649 and 3,177 states) and run by default; `-large-models` runs the full ones.

With flow control the three have 1,690, 29,916 and 47,447 states. The search has found no bug.
