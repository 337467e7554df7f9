# C11: only the leader reported a re-drive

**Found by** the model testers `history` and `connectors`.

**Symptom.** `Redrives` and `RedrivenAs` were zero at every other node.

**Cause.** The response did not encode them.

**Fix.** It does, and a re-drive raises the failed call's `Revision`.

**Cost.** None.

**Test.** `TestEveryNodeReportsTheSameStatusOfRedrive`, `TestForwardedStatusCarriesEveryField`.
