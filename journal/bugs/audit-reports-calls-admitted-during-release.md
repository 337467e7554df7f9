# The audit reported calls that an old owner may accept before its release

- **Found by:** `internal/testing/audit/run_all.sh 0579392` at 961e2f42, in the topologies `replicated` and `single`.
- **Symptom:** "a routing key always reaches the same instance" failed for 55 and 10 attempts. A repetition of `replicated` had 76, and a run with only removals 6.
- **Evidence:** In the record with 76, 26 keys ran at the successor after it had been told to return their shards. Each key's last execution there, within 25 s,
  preceded its first at the next owner by at least 0.75 s. The product kept the promise of one owner.
- **Cause:** The checker. `mayPrecedeRelease` allowed only awaited calls at the old owner, which [also accepts possible senders](sender-with-hook-deadlocks-shard-move.md) of signals and cancels.
- **Fix:** It also allows a call that was made while a long run or a hook kept a returning shard, or within two handoff steps (2 s) after that. As before, work must have been open when the
  move began, and the next owner must not start a call of the shard until the old owner's has ended. Open work now counts in any returning shard, as it does for `SenderAdmission`.
- **Tests:** `listReleaseCases` has two new violations: an accepted call that overlaps with the new owner, and one that follows it. Two former cases now make their call after those 2 s.
  Both records pass.
