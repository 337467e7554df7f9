# Two damaged blocks drop the last commit (open)

- **Found by:** reading the limits of [an earlier fix](bug-a23-damaged-wal-commit-is-dropped.md). A model tester reproduced it.
- **Symptom:** A single copy starts without its last confirmed commit, and without an error. It happens when two blocks of that commit are damaged after a power loss. Use replicas.
- **Cause:** The parity record restores one block. Without the unsynced marker, more damage looks like a torn write.
- **Fix:** No fix was attempted.
- **Test:** `testdata/bugs/remaining/two-damaged-blocks-drop-last-commit`, which is expected to fail.
