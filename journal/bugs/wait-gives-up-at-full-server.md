# `Wait` gave up at a server without free connections

**Found by** a model tester.

**Symptom.** Of 400 waits, 10 to 27 returned "too many clients".

**Cause.** Three consecutive errors ended the wait if pings succeeded between them.

**Fix.** Network errors, timeouts and the SQLSTATE classes 08, 53 and 57 do not count.

**Test.** `TestWaitContinuesWhileServerRefusesConnections`.
