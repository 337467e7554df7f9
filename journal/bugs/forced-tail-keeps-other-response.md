# A done call had the response of one run and the effect of another

- **Found by:** the feature audit (finding 7), and reproduced by a model tester.
- **Symptom:** A partitioned leader and its majority both ran a call, and the former was forced. The caller's receipt was not in the callee's rows, and the report was empty.
- **Cause:** The recovery checked only that it had received the call's sequence.
- **Fix:** From wire version 7, a record page has a digest of each done call's response. A different one makes the call a lost and an extra effect. Without a digest the run ids are compared.
  See [the options](../recovery.md#two-runs-of-one-call).
- **Cost:** A peer reads each response that it lists, up to 4 MiB per page.
- **Tests:** `TestCallWithResponseOfAnotherRunIsLostAndExtraEffect`, the case, and `featureaudit forced-tail`, which now runs by default.
