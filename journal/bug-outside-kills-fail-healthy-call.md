# Repeated outside kills fail a healthy call with `process_crashed` (open)

- **Found by:** the model tester `replays`.
- **Symptom:** A healthy call fails with `process_crashed`. It happens when its process is killed just after the start of each attempt. Re-drive it.
- **Cause:** The records equal those of a handler that exhausts the memory, whose process also ends by SIGKILL. Never failing the call would let such
  a
- **Fix:** Open. See [bug-b29-admitted-faults.md](bug-b29-admitted-faults.md).
- **Test:** `testdata/bugs/replays/outside-kills-fail-healthy-call`, which is expected to fail.
