# A restore to before the first relay charged twice

**Found by** a model tester.

**Symptom.** The backup had a call, but no row of `callkernel_relays`. The call was sent again.

**Cause.** A missing row always counted as a new service.

**Fix.** A missing row is a rollback once the kernel has a batch. The insert names the primary key, so it fails while `pg_restore` is loading the tables.

**Test.** `TestRestoreBeforeFirstRelayRepeatsNoCall`.
