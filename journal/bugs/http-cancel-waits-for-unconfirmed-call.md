# An HTTP cancel of an unconfirmed call answers 503 (open)

- **Found by:** a model tester, on real processes.
- **Symptom:** After a takeover with the callee paused, a cancel or a resubmission commits at once, but its answer is a 503 after 15 s.
- **Cause:** The answer has the call's state and revision, and that read waits until the call is confirmed.
- **Possible fix:** Answer 202 without them.
