# An outage of PostgreSQL failed calls with an attempt timeout

**Found by** a model tester.

**Symptom.** A call failed with `attempt_timeout` after 12 attempts that had only waited for PostgreSQL.

**Cause.** The wait precedes `DisableCancel`, from which on no limit applies.

**Fix.** No limit of attempts applies to a transactional handler.

**Test.** `TestAttemptTimeoutsDuringOutageFailNoCall`.
