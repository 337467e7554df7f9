# An error text outside the database's encoding kept its call pending

**Found by** a model tester.

**Symptom.** In a WIN1252 database, a call that failed with a Polish name never got its result.

**Cause.** PostgreSQL refused the text at each retry.

**Fix.** After such an error, the delivery is repeated with the characters outside ASCII escaped.

**Test.** `TestErrorTextOutsideDatabaseEncodingIsEscaped`.
