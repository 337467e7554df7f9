# `earlier_lost_effects` hid an effect that no report had listed

**Found by** the model tester `restores`. A caller was down during the first of two recoveries. This was a regression from [A26](a26-second-recovery-repeats-lost-effects.md).

**Cause.** Every record of an earlier incarnation counted as reported.

**Fix.** A finished recovery stores with each channel that it has read the peer's list. Only entries that such a list covered are earlier ones.

**Cost.** A flag in format 7. Entries of a recovery in an earlier format are listed as new again.

**Test.** `TestSecondLossListsEntriesOfPeerThatFirstRecoveryMissedAsNew`.
