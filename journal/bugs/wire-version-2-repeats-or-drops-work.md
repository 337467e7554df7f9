# A peer of wire version 2 caused a second charge or a lost refund

**Found by** the model tester `procedures`, on a patched build of 79e4adc.

| Symptom and cause | Fix | Test, which fails without it |
|---|---|---|
| A re-drive ran a failed child from its start, since its callee had kept no steps | It is refused, like the re-drive of such a call itself | `TestRedriveIsRefusedIfFailedChildRanAtWireVersion2` |
| A recovered callee gave up an abandoned run whose caller could not report the outcome, and never compensated it | The run waits for the caller's upgrade, with a warning | `TestAbandonedRunWaitsForUpgradeOfItsCaller` |

**Cost.** The refusal includes children with a short handler, which the caller cannot recognize. The abandoned run stays open until that upgrade.
Neither fix was run against 79e4adc itself.
