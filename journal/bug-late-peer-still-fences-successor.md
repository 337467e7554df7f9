# A peer that missed a retirement still fences the successor if it answers first, and `retire` can then not be repeated (open)

- **Found by:** the model tester `restores`.
- **Symptom:** The successor of a retired instance is fenced. It happens when a peer that missed `retire` answers it first. Finish `retire` on every
  peer before you start it.
- **Cause:** the first objection fences a new database. `cmd/callkernel/retire.go`, `checkNoReplica` counts a database that was fenced while it was
  new.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/restores/late-peer-still-fences-successor`, which is expected to fail.
