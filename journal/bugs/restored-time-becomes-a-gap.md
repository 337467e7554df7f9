# The time to which a service was restored becomes a gap (fixed)

- **Found by:** a model tester, from the manual, with 64 instances.
- **Symptom:** `restore --in-place` reports that an instance is restored until a time. `restore --at` with that time later reports a gap of one second.
- **Cause:** Only a node's mark shows that an instance was idle after its last commit, and the restarted node replaced it. For an instance that
  had been idle for hours, the gap was as long.
- **Fix:** A node keeps the last mark of each chain for `Retention`, and reads its stored marks before it first replaces them. A copy of the mark in the
  next manifest would not do: the marks of another instance can replace the object before that manifest is written.
- **Test:** `TestIdleTimeBeforeLostDiskStaysRestorable`.
