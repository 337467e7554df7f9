# A stale page at a 0579392 leader stops upgraded followers too (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** An instance answers only with errors although two disks were intact. It happens when the disk of a 0579392 leader returns an old page
  during the upgrade. Keep the upgrade short, and take a backup before it.
- **Cause:** The old leader does not detect the page, and replicates a change that is based on it.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/old-leader-stale-page-damages-followers`, which is expected to fail.
