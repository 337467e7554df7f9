# `OnResult` of the previous release consumed a relayed result

**Found by** a model tester.

**Symptom.** A relayed call finished during a rollback to a release with `OnResult`. Its row stayed `pending` for ever.

**Cause.** A call stores that it needs a result hook, and any hook satisfied that.

**Fix.** `OnResult` now fails for a relayed call or its re-drive, which thus waits for a release with `Relay`. An earlier release of the library does not know
that. So each start also saves the result of every relayed call that has finished without one, and puts a call in doubt that has expired. A re-drive that
finishes under such a release still gets no row.

**Cost.** Each start reads the undelivered calls once, in pages.

**Test.** `TestOnResultLeavesRelayedCallToRelay`, `TestResultThatOnResultHasConsumedIsDelivered`, `TestRestartSavesNoResultTwice`.
