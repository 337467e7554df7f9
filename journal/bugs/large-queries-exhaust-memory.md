# Concurrent large queries exhaust a node's memory

- **Found by:** the model tester `connectors` (D25).
- **Symptom:** 64 concurrent responses of 4 MiB raised the peak RSS by 1,056 MiB, and 64 refused ones of 16 MiB by 3,922 MiB. With an
  `RLIMIT_DATA` of 1,024 and 1,536 MiB respectively, two of three nodes died with "out of memory".
- **Cause:** An instance runs up to 64 readers, whatever they return. Each holds its response and the encoder's copies of it.
- **Fix:** `queryAdmission` runs only as many handlers of one query as fit 32 MiB, by the size of its recent responses, and at least 8.
  The estimate starts at 4 MiB, so a new leader is protected too. The same loads took 225 to 300 MiB and 561 to 801 MiB, and passed under those limits.
  A [burst after small responses](large-queries-after-small-exhaust-memory.md) is open.
- **Cost:** After a start or a response of 4 MiB, 8 blocked handlers delay the other queries of their kind. It takes 16 small responses
  to reach 64 handlers again. Each query takes a mutex three times, whose cost was not measured.
- **Test:** `TestQueryConcurrencyFollowsResponseSize`, which failed without the fix, and `testdata/bugs/calls/large-queries-exhaust-memory`.
