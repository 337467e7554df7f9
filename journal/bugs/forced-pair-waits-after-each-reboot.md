# After `force`, two nodes wait for the lost third after each reboot (limit)

- **Found by:** the model tester `pairs`. It is a regression of 454ca2bf, which is kept because [that bug](two-rollbacks-ignore-third-replica.md) gave a wrong answer.
- **Symptom:** One host of three is lost, and the instance is forced. When both other nodes later start without restart proofs, it commits nothing until another `force`.
- **Cause:** A group of two at a count above 2 waits for every node of the directory or DNS, and the lost one is still there.
- **At first:** Open, by argument and without an attempt. Exempting the nodes that `force` has excluded would reopen the rollback: such a node can rejoin and store commits,
  and the other two disks can then be rolled back to just after the `force`. They are equal in both histories, and the third node is silent in both.
  Only the directory or DNS can tell them apart, so `force`, the message of the wait and `docs/recovery.md` now tell the operator to remove the lost node from it.
- **Test:** `testdata/bugs/replication/forced-pair-waits-after-each-reboot`.
- **Outcome:** It is a [limit](../../docs/guarantees.md#the-limit-of-g9). The script asserts that the instance waits, and continues without a loss.
