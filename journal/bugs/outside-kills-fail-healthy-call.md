# Repeated outside kills fail a healthy call with `process_crashed`

- **Found by:** the model tester `replays`.
- **Symptom:** A healthy call fails with `process_crashed` when its process is killed just after the start of each attempt.
- **Cause:** The kernel attributes a crash to the only function that had just started, several times in a row.
- **Earlier argument against a fix:** A handler that exhausts the memory, or starves a liveness probe, also ends by a SIGKILL from
  outside, at the same point and with the same records. A new container has no counter of its predecessor's OOM kills. Never failing the call would let
  such a handler stop its instance for ever. The failure itself is truthful: the call has no effect, is compensated, and can be re-driven.
- **Review:** The argument holds. SIGKILL leaves the same disk whoever sends it, so any rule that ends a handler that kills its process after N attempts
  also ends a healthy one that is killed at the same N points. A higher N only moves the case.
- **Fix:** The rule of [unlimited retries](../unlimited-retries.md). No crash fails a call without an explicit `MaxAttempts`. The argument overlooked the backoff, which lets the instance work between two crashes.
