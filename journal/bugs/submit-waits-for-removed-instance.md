# A `Submit` kept waiting for a removed instance

**Found by** the model tester `shards` (`testdata/bugs/shards/submit-waits-for-removed-instance`). 54 of 100 requests hung until their context ended. A regression of a6b544bf.

**Cause.** `waitForTarget` waited for the key's owner or former owner without a bound, and only an answer made the request look for another.

**Fix.** A `Submit` determines both again after each second of such a wait.

**Failed attempt.** A bounded wait before `waitForTarget` left a race with the instance's stop, which the test hit in 2 of 14 runs.

Other requests had [the same defect](wait-outlasts-removed-instance.md).

**Test.** `TestSubmitStopsWaitingForRemovedInstance`, which failed without the fix.
