# A rolled-back id reads as expired after 100,000 further rollbacks (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `GetStatus` returns `ErrExpired` for a call that never existed. It happens for a rolled-back id after 100,000 later rollbacks of calls.
  Keep an id only if its transaction has committed.
- **Cause:** Only the latest 100,000 ranges of rolled-back ids are stored.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/old-rolled-back-id-reads-expired`, which is expected to fail.
