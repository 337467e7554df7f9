# One checker for the simulator, one machine and a thousand

## Problem

The same rules have to judge a simulated seed of 60 calls, 50 million calls on one machine, and a run whose machines can each
return 48 KiB. A second implementation for the large cases would be the one that no test feeds violations.

## Grouping

All evidence is one flat event type, and a rule sees all events of one subject: a call, a request token or an ordering key.

| Option | Result |
|---|---|
| A map from call id to evidence | Not built. Seven events of about 190 bytes for 50 million calls is over 60 GB. |
| Streaming, with a call dropped once it is settled | Not built. A call is never known to be settled: a duplicate after GC is the bug to find. |
| Hash partitions in a temporary file, sorted one at a time | Chosen. `BenchmarkCheck`: 1.9 µs a call for 0.5 million calls; 3.5 µs a call (174 s) and 479 MiB peak for 50 million, with the file on tmpfs of a shared 32-core machine. |

## Across machines

Every rule but one reads one side of a call. The exception says that each side's claim (call, state, callee, payload digest) has an
equal claim on the other side.

A digest per channel was the first plan. Its size grows with the channels, and a mismatch names no call. Instead, claims whose other
side is remote go into an invertible Bloom lookup table, with weight +1 at the caller and -1 at the callee. It is 6,400 bytes for
any run, and the sum over all machines lists the differing calls. The test lists 50 of 50; when there are too many, the sum is still
not zero and the run fails. Each violation in the tests is checked both as one history and split by machine.

## The log

A buffered log loses its last events on SIGKILL, and those are the ones that test G4 and G7. A write per event costs a system call.
A shared mapping costs 105 ns an event (`BenchmarkLogRecord`) and survives SIGKILL.

## Rules that were wrong at first

- A child call leaves no evidence at its caller if that dies before `CallChild` returns. Mid-run, or after a disk loss, such a call
  is unfinished rather than an effect without a call.
- A parent may fail although its own handler is sound: when its child is refused with `backlog_full` or resolved as failed.
- Rows that were lost with a disk are not part of the commit order of its replacement, and a new database reuses counters.
- `LostEffects` was declared and never counted. A testbed report that listed lost effects beside a count of 0 showed it.
- A run that an undetected rollback repeats makes its children again on other instances. That is within the limit of G8, although no
  event of those children names the instance that was rolled back.
