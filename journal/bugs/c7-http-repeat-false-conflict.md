# C7: an identical request got 422 during a rolling deploy

**Found by** the model tester `connectors`.

**Symptom.** An old node reported a conflict for a request that an upgraded one had stored under a renamed field.

**Cause.** A first request that the type could not decode counted as a different one.

**Fix.** It proves nothing, so the answer is `commit_unknown`, and 503 over HTTP.

**Cost.** A request that does differ gets that answer too, until a release can decode the first.

**Test.** `TestRequestThatEarlierTypeCannotDecodeIsNoConflict`.
