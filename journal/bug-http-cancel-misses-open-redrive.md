# An HTTP cancel of a failed call does not stop its existing re-drive (open)

- **Found by:** the model tester `sagas`, from the code.
- **Symptom:** The client cancelled with the id of its failed booking and got 200. The open re-drive then booked, although `docs/http.md` said that a cancel prevents a re-drive.
  The response was accurate: it had `"stopped": false` and `redriven_as`, and the same page said to cancel that id. a2f3810d fails too.
- **Cause:** `serveCancel` cancels only the given call, which prevents only a re-drive that does not exist yet.
- **Fix:** Not attempted. The cancel could follow `RedrivenAs` in the transaction that records it. The page now says "a later re-drive".
- **Test:** `testdata/bugs/remaining/http-cancel-misses-open-redrive`, which is expected to fail.
