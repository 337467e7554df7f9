# The relay failed calls for a brief change of the directory, and stopped at one bad row

**Found by** a model reviewer.

**Symptom.** Calls failed without a `CallID` while the directory omitted their service. One undecodable row of the outbox blocked all later calls and cancels.

**Cause.** The kernel refused the call like a new one, and a decoding error failed the whole batch.

**Fix.** A call waits if the kernel has met its service or instance before. One for a service that it has never met still fails, without an effect. An
undecodable row fails only its call.

**Test.** `TestCallWaitsWhileDirectoryOmitsItsService`, `TestUndecodableRowFailsOnlyItsCall`.
