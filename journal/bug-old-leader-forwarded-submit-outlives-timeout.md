# Under a 0579392 leader, a forwarded `Submit` runs after its timeout (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A handler runs after its call's timeout. It happens when a `Submit` is delayed on its way to a 0579392 leader. Finish the upgrade, or
  check a deadline of your own in the handler.
- **Cause:** The old leader counts the timeout from the request's arrival.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/old-leader-forwarded-submit-outlives-timeout`, which is expected to fail.
