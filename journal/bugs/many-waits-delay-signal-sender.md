# A shard move accepted no sender of signals until it had scanned every run

- **Found by:** the model tester `moves`. A regression of 50a2c38c.
- **Symptom:** With 10,000 waiting runs, the call that sent a signal failed after a `RejectionTimeout` of 20 s.
- **Cause:** Only a complete scan admitted calls, and a scan visits 320 records per second.
- **Fix:** The first waiting record admits them, and the stall timeout no longer depends on the scan.
- **Tests:** `TestSenderAdmissionFollowsWaitsBeforeScanEnds` and `testdata/bugs/shards/many-waits-delay-signal-sender`.
