# A25: `Kernel.Drain` ignored failed calls

**Found by** the model tester `known`.

**Symptom.** `Drain` returned nil although the removal would delete a call that could be re-driven.

**Cause.** Only the admin API made that check.

**Fix.** `Drain` makes it, and the admin API calls `Drain`. The override is a second method, `DrainAndAbandonFailedCalls`, so that the signature stays.

**Cost.** A program that uses `Drain` only to wait for its work needs the new method if calls can fail. The project's fault tests do.

**Test.** `TestDrainFailsWhileFailedCallCanBeRedriven`.
