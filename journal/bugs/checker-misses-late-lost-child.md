# The checker blamed the kernel for a lost child that started late

- **Found by:** `testbed sim --scenario lost-disks --seed 41000291` at ee6aee56: "the caller has no such call, but the callee has state done".
- **Trace:** A parent committed and sent a child, and its disk was rolled back before the handler saw that commit. The callee started the child 26 ms after the recovery. The recovery's report had one lost call, and the late result was logged as one.
- **Cause:** A defect of the checker. It relates a call to a loss by its first event, which here followed the end of the loss.
- **Fix:** A call that the recovery has reported as lost counts as having started before that end. Any other call is judged as before.
- **Test:** `TestUnseenChildThatStartsAfterTheRecoveryMustBeInItsReport`. With this change alone, the seed passes at ee6aee56 with the same trace hash.
