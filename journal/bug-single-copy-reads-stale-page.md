# A single copy returns the content of a stale page (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A read returns a value that a confirmed commit had replaced. It happens when the disk of a single copy loses a write and keeps the
  page's previous version. Use replicas, or a file system with checksums.
- **Cause:** The old page has a valid checksum of its own, and `Open` does not verify the whole database.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/single-copy-reads-stale-page`, which is expected to fail.
