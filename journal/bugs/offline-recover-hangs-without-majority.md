# `recover` hung after the loss of its majority

- **Found by:** the model tester `operator`. 0579392 has it too.
- **Symptom:** `recover --database` neither ended nor printed anything once the other nodes had stopped. "Continue without a majority" causes that in a service that uses `Open`:
  the new incarnation fences the quarantined siblings, whose processes exit.
- **Cause:** The majority was checked only at the start, and a commit waits for it without a timeout.
- **Fix:** Both `Recover` and `RecoverInstance` fail once the majority has been missing for `RecoverOptions.Timeout` and 5 s, and name the way forward. The manual has the steps for `Open`,
  which brought three fenced instances back in a run with real processes.
- **Rejected:** Forcing the instance automatically. The missing nodes may only be partitioned.
- **Cost:** A recovery that would have outlasted a longer outage has to be repeated.
- **Tests:** `TestRecoveryFailsAfterLossOfItsMajority` and `testdata/bugs/recovery/offline-recover-hangs-without-majority`. Both were seen failing without the fix.
