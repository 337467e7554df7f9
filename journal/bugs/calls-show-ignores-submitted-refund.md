# `calls show` said "without an effect" while a submitted refund had failed

**Found by** a model tester. `OnAbort` had used `Submit`, and another instance owned the key.

**Cause.** The trace looked for compensations only on the run's instance. Reading the run's `SubmittedStep`s did not suffice at first, because a closed run clears `HasSteps`.

**Fix.** The trace follows those steps of a failed run. A cancelled run keeps none, so the other instances of its service are asked for an unsettled compensation. The diagnosis also names the saved `Do` steps of a failed run, and the possible lost run of a resubmitted call.

**Costs and limits.** One request per instance of the service for each cancelled run, whose diagnosis is uncertain while one is silent. The `Do` steps and the done submissions of a cancelled run are not shown.

**Tests.** `TestDiagnosisNamesCompensationOfAnotherInstance`, `TestDiagnosisOfFailedRunCoversWorkOutsideItsChildren`, and `testdata/bugs/cancels/calls-show-ignores-submitted-refund`, which was seen failing without the fix.
