# The time to which a service was restored becomes a gap (open)

- **Found by:** a model tester, from the manual, with 64 instances.
- **Symptom:** `restore --in-place` reports that an instance is restored until a time. `restore --at` with that time later reports a gap of one second.
- **Cause:** Not traced. The restarted node probably overwrites the mark that says that its instance was idle.
