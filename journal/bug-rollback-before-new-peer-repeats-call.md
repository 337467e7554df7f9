# A rolled-back single copy repeats a call that a newer peer ran (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A call takes effect on two instances. It happens when its caller's only copy is rolled back to before it met the callee, and that
  callee is unreachable. Run `callkernel recover --force` after a rollback, or use replicas.
- **Cause:** The copy asks only the peers that its old content knows, and none saw the lost commits.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/rollback-before-new-peer-repeats-call`, which is expected to fail.
