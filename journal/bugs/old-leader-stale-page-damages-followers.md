# A stale page at a 0579392 leader stops upgraded followers too

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** An instance answers only with errors although two disks were intact. It happens when the disk of a 0579392 leader returns an old page
  during the upgrade. Keep the upgrade short, and take a backup before it.
- **Cause:** The old leader does not detect the page, and replicates a change that is based on it.
- **Fix:** [A node of 0579392 is refused](../mixed-versions.md), so it never runs beside an upgraded one. The notes below predate that rule.
- **Earlier argument:** No fix is possible on the followers. The defect is in the 0579392 executable, which has confirmed a commit that lacks an earlier one. No file has both, so
  returning to `PATH-replaced` would drop a confirmed commit too. The followers keep that file for an operator.
- **Review:** The argument holds. The upgraded followers already refuse, and give no wrong answer.
- **Test:** `testdata/bugs/upgrades/old-leader-stale-page-damages-followers` asserts the refusal, and that no call is lost.
