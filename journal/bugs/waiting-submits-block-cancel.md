# `Submit`s that waited for a former owner blocked cancels

**Found by** the model tester `waits`. A regression of 3b40229a.

**Symptom.** With 2,500 such `Submit`s, a node got no answer to a cancel, a lookup or a `Submit` for a shard that had never moved.

**Cause.** They filled the one window in which a node forwards requests to an instance.

**Fix.** [Another fix](submit-waits-for-removed-instance.md) had limited each attempt to a second, so the script already passed. With 30,000 `Submit`s, all three
requests still failed. Each kind of request now has its own window, with which the cancel and the lookup succeed. Repeated attempts of
`Submit` have another, and 25 s after those 30,000 had begun, a new `Submit` succeeded too.

**Cost and limits.** The bound of 64 MiB applies per window. A new `Submit` to that instance still queues behind first attempts, by analysis for a second per 2,048.

**Tests.** `TestFullSubmissionWindowDelaysNoOtherRequestKind`, which failed without the fix, and `testdata/bugs/shards/waiting-submits-block-cancel`.
