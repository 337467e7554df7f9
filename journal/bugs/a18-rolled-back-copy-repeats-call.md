# A18: a rolled-back single copy repeated a call

**Found by** the model tester `known`. The caller's volume was rolled back while its callee was partitioned. A finished call took effect on a second callee, and its revision decreased.

**Cause.** One second of silence ended the verification.

**Fix.** A single copy or sole voter keeps its latest released position in a restart proof on tmpfs. A start whose database lacks that position, or that has no proof, is unconfirmed
and executes nothing until every listed peer that it knows has answered. Only then does it write the proof, so a second start waits too.

**Rejected.** Holding back only old calls and their statuses. A `View` would still be stale, a resubmitted key would run again, and a cancelled run could commit.

**Cost.** After a reboot, in a container with a new `/dev/shm`, at the first start after the upgrade and always on macOS, a single copy waits while a peer that it knows is down.
`init --force`, `retire` or the peer's removal from the directory ends the wait. That adds a condition to G2, which seed 44 of the scenario `faults` showed: its check of a healed subset now forces such an instance.
Each cycle of the writer has two more stores to memory.

**Still open.** A rollback passes if the lost commits reached only peers that the old content has never met and [has no call for](rollback-before-new-peer-repeats-call.md), or [no peer](unwitnessed-rollback-repeats-key.md).

**Tests.** `TestRolledBackSingleCopyRepeatsNoCallWhileCalleeIsUnresponsive`, `TestSingleCopyWithoutRestartProofExecutesNothingUntilPeerAnswers`. The tests of undetected rollbacks now force the start.
