# A new caller whose DNS answer is entirely stale calls staging (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Calls of production take effect in staging. It happens when every address in a new caller's DNS answer belongs to a deployment with the
  same DNS name. Give each deployment its own certificate authority.
- **Cause:** The caller knows no deployment id yet, and staging has the same DNS name and certificate authority.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/all-stale-addresses-call-staging`, which is expected to fail.
