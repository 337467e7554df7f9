# An HTTP cancel of an unconfirmed call answered 503

- **Found by:** a model tester, on real processes.
- **Symptom:** After a takeover with the callee paused, a cancel or a resubmission committed at once, but its answer was a 503 after 15 s.
- **Cause:** The answer has the call's state and revision, and that read waits until the call is confirmed.
- **Rule:** A committed request whose call stays unconfirmed for 250 ms gets 202 with `unconfirmed`, and without a state. A forwarded read now says whether its record is unconfirmed.
- **Rejected:** Omitting the state after any slow read, which needs no new field. Clients would then meet such answers on each busy node. Answering `pending` would lower a revision (G4).
- **Test:** `TestResubmissionAndCancelOfUnconfirmedCallDoNotWaitForCallee`.
