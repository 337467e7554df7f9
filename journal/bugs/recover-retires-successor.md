# `recover` of a replaced database retired its successor

- **Found by:** a model tester for single copies, and by hangs of `TestRecoveryRefusesGroupThatRestoreHasReplaced` under load for replicas.
- **Cause:** `checkNoSuccessor` skipped single copies, and asked only peers. Without a peer, a replaced group was recovered while its successor had no leader.
- **Fix:** A database that is not a copy needs `--force` if a peer knows its successor, or if it has been active and is below the generation of its lock.
- **Cost:** `--force` is also needed for an original that a mistaken recovery has fenced, after a `retire` that created no successor, and for a disk that is rolled
  back in place to before its last recovery. The simulator's operator passes it after this refusal: seed 206 of `lost-disks` has such a rollback.
- **Tests:** `TestRecoveryOfRetiredSingleCopyNeedsForce`, `TestInstanceThatItsLockHasFencedIsRecoveredOnlyWithForce`.
