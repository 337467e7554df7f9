# A rolled-back id reads as expired after 100,000 further rollbacks

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `GetStatus` returns `ErrExpired` for a call that never existed. It happens for a rolled-back id after 100,000 later rollbacks of calls.
  Keep an id only if its transaction has committed.
- **Cause:** Only the latest 100,000 ranges of rolled-back ids are stored.
- **Earlier attempt:** None is possible in bounded space; this is an argument, not an attempt. An id is returned before its transaction ends, so it cannot encode
  the outcome. Any subset of the ids can be rolled back, so telling them from expired ones for ever takes up to a bit per id for ever. A denser table
  would only move the limit. Beyond it, `ErrExpired` is the safe answer, since `ErrUnknownCall` would deny calls that have taken effect.
- **Fix:** The table is no longer trimmed. The argument holds, and the bound on space is given up: a range takes about 20 bytes for ever, which is 1.7 MB a day
  at one rolled-back call a second.
- **Test:** `TestDiscardedIDOutlastsAnyNumberOfLaterOnes`, and `testdata/bugs/upgrades/old-rolled-back-id-reads-expired`.
