# A replayed error failed `errors.Is`

- **Found by:** the model testers `workflows` and `reports`.
- **Symptom:** An HTTP timeout matched `context.DeadlineExceeded` only in the first attempt, so both branches charged.
- **Cause:** The first attempt got the original, and a replay compared the types and texts of at most 16 causes.
- **Fix:** Every attempt gets one type of error. The standard sentinels are tested when it is saved. Any other `errors.Is` or `errors.As` whose
  result differs from that of the saved form is committed before it returns. A replay that asks for a value which cannot be rebuilt is suspended.
  Giving the first attempt only the saved form was rejected: it silently changes the branch of handlers that never replay.
- **Cost:** One commit per such result. `errors.Unwrap` no longer leads to the original. A match through the `Is` method of an application is false
  if only a replay asks for it.
- **Test:** `TestErrorMatchesSameTargetsInEveryAttempt`, `TestErrorWithUnexportedStateSuspendsReplayThatAsksForIt`.
