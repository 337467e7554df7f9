# Bugs that the simulator found

These come from the `faults` scenario; `recovery.md` has those of `lost-disks`. A seed is valid only for the commit at
which it failed: seed 322 passed after the next unrelated change. So each bug became a script in
`internal/sim/regression_test.go`.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 49, 57, 241 | A healthy call failed with `disk_full` | A step returned the error to its handler, which used up its attempts | Every step waits for space, as the final commit already did |
| 448 | An idle instance kept committing | An idempotency key was extended by its own short period for as long as its call was retained | Extend by at least `Retention` |
| 155, 322, 625 | The writer spun on a full disk | A rolled-back `Hello` was answered at once, which drew it again | Only the timer answers. The freight test found it too, and was first to fix it |
| 890 | A call never ended | It was pinned by `WithSameInstanceAs` to an instance that had been drained and removed | It counts as rejected, and fails with `unknown_service` after `RejectionTimeout` |
| 1933 | The `OnResult` hooks of two ordered calls swapped | Hooks were ordinary jobs, so a batch limit or a full disk separated them from their final state | They run in the same transaction, outside the batch limits, and the next ordered call waits for the hook |
| 515 | A backlog never drained to a healthy peer | A replayed `Drain` from the peer's previous process marked the new session as draining | Session messages from before the handshake's position are ignored |
| 7789, 8693, 10699, 10861 | A call stayed bound to a drained instance | The dialer bound calls before the acceptor had stored the channel, so the drain did not ask it | At first contact the dialer waits for a fourth `Hello` |
| 6644, 13374 | A run stayed unacknowledged for ever | `DrainAck` was sent while the run's release was a lazy write, and a crash brought the run back | The release is committed first |
| 2023, 10554 | Six fatal calls caused 3,371 crashes in 30 minutes | Each new suspect cleared the strikes of the waiting ones, so n of them took 2^n crashes | A crash that a new suspect explains clears nobody |
| 13542 | An attempt never timed out | Its timer fired in the one transaction that both parked and resumed it | The timer is armed again. `lost-disks` found it too, and was first to fix it |
| 3143, 18163 | A healthy call failed with `process_crashed` | Among many handlers that crash late, it collected ten strikes, each shared with another suspect | Isolated suspects start before the others. My first fix withheld shared strikes: it missed seed 18163, and took 17 crashes to stop one fatal call among 200 healthy ones |
| 13659, 48392 | A call without a key waited although an instance was healthy | The preferred instance had a full disk, so it answered each `Hello` without completing the handshake, and its dial counted as under way | After four repeated `Hello`s, routing moves on |
| 80076 | The same | The full instance was connected, and its stalled window still counted towards the subset | It no longer does |
| 16192 | A call was bound to an instance after its drain | After a simultaneous dial, the second connection replaced the first with a `Hello` from before the drain | A `Drain` closes the peer's other connections. This one now has [a test](untested-fixes.md); the seed passed with the fix |
| 41296 | The same | A confirmation survived `CancelDrain` and completed the next drain | `CancelDrain` forgets confirmations |
| 528, 2445, 2987 | An idle instance committed for ever | With tiny segments, the commits of GC filled a segment and scheduled more GC | Only a commit with records schedules the end of a segment |

None was a duplicate or a lost effect. Most were liveness bugs in drain, full-disk handling and crash-loop detection,
where I had expected bugs in cancel races and deduplication.

Seed 1933 was 1 failure in 2,000, because it needed a full disk and an ordering key. A direct check, that no client sees
a final state before its hook ran, failed 6 of the first 100 seeds. A rare symptom had hidden a common bug.

## Found and first left

Seed 857: a run on a draining instance waited for a child, which made a keyed call back to that instance. The drain
refused that call and waited for the run. At first the operator, and the simulator, had to undo the drain and repeat it.
wait-cycles.md has the fix.

Seed 3143, after its fix: with many handlers that crash seconds after their start, the first was stopped after 116
crashes and 23 minutes, and the sixth after 130. That exceeded the liveness timeout of 30 minutes. I made the timeout
start again while such handlers were being stopped, which loosened the test, and reverted that after review. The seed
now passes the fixed timeout. The detector was still slow: with 12% of all calls fatal, against at most 5% in the
scenario, 2 of 1,200 seeds exceeded the timeout. process-killing-handlers.md has the fix.

## False alarms

- Seeds 276, 277, 439: a parent failed with `backlog_full` after its child was refused, which G5 allows.
- Seed 537: a check during the run found a child's effect before any evidence at its caller, which had just died.
- Seeds 4701, 4930, 5454: the watchdog fired while the machine was out of memory; see `simulator.md`.

## Resends without backoff to a full disk

Seed 2027624 at `d4581c7`, after 100,000 others had passed. A callee with a full disk drops each call, answers the probe
with "never received", and gets the call again. That resend reset the backoff, so the loop ran at the minimum timeout for
as long as the disk was full, until the run hit its event limit. A resend now keeps the backoff. The test is
`internal/protocol/testdata/resend_backoff.txt`.

## A backlog behind a silent session that nothing probed

Seed 3039428 at `ffc06e9`, 1 of 38,385; the first release has the same code. Calls stay unbound while a session is silent, on the
assumption that the channel's open records probe it. An acknowledged long call or run does not. After a partition that lost only
`Demand` messages, the backlog waited for that record to finish, and for ever if the record waited for one of those calls. Whatever
withholds a call from a session now also probes it. The test is `TestBacklogResumesAfterUnresponsivenessBesideAcknowledgedLongCall`.

## A stored retirement hid its successor's evidence

Seed 88202696 of `lost-disks` at `b6bb128`, 1 of 2,519; the first release has the same code. A backup listed a peer as retired, and the
lost commits had accepted its successor. After one failed dial, a recovery skipped that peer and reported itself complete. A copy left
its quarantine in the same way, which exceeds the limit of G8: it could send a finished call to another instance.

More dials would only have made that rarer. A stored retirement now exempts no peer. Deleting the exemption altogether passed every
test, but would have broken `callkernel retire` on a quarantined copy, so a retirement counts in the process that received it.
The tests are `TestSuccessorOfRetiredPeerMustAnswerCopyAndRecovery` and `TestRetirementDuringQuarantineEndsIt`.

## A subset that never grants a turn

Seeds 4009307 and 4197591, 2 of 141,433 at `09e6967` and `c6c03fd`. A callee with a full disk cannot store a restarted caller's epoch,
so it repeats its `Hello` for ever. The caller's side of that session is established and never silent, and its calls without a key
waited there for a turn while another instance was idle. After ten `Demand` messages without a turn, an instance now stops counting
towards the subset. The test is `TestUnkeyedCallLeavesSubsetThatGrantsNoTurn`.
