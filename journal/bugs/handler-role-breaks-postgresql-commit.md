# A handler's role kept it from committing

**Found by** a model tester.

**Symptom.** After `SET LOCAL ROLE`, a successful handler was rolled back and retried without limit.

**Cause.** The statement that saves the response ran with the handler's role and search path.

**Fix.** That statement runs with the initial ones. The handler's then apply again, for deferred triggers.

**Cost.** One more round trip for each handler, and two if it has changed either.

**Test.** `TestHandlerMayChangeItsRoleAndSearchPath`.
