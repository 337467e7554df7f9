# Repeated outside kills fail a healthy call with `process_crashed` (open)

- **Found by:** the model tester `replays`.
- **Symptom:** A healthy call fails with `process_crashed` when its process is killed just after the start of each attempt.
- **Cause:** The kernel attributes a crash to the only function that had just started, several times in a row.
- **Why no fix is possible** (an argument, not an attempt): A handler that exhausts the memory, or starves a liveness probe, also ends by a SIGKILL from
  outside, at the same point and with the same records. A new container has no counter of its predecessor's OOM kills. Never failing the call would let
  such a handler stop its instance for ever. The failure itself is truthful: the call has no effect, is compensated, and can be re-driven.
- **Review:** The argument holds. SIGKILL leaves the same disk whoever sends it, so any rule that ends a handler that kills its process after N attempts
  also ends a healthy one that is killed at the same N points. A higher N only moves the case.
- **Test:** `testdata/bugs/replays/outside-kills-fail-healthy-call`, which is expected to fail.
