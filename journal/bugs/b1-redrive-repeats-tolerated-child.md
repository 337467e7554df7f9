# A re-drive repeated a child whose failure the handler had tolerated

- **Found by:** the model testers `workflows` and `operator`.
- **Symptom:** Two children timed out, of which the first had a fallback. The re-drive charged through the child and its fallback.
- **Cause:** A child counted as the cause of the failure if the error of the run contained its text.
- **Fix:** The error of `Child.Wait` has an identity. A `FailureStep` records when the handler got it and whether the handler returned it. Steps have
  sequence numbers, since a failover can move the clock back. Where only the text of an earlier format points at a child, the re-drive is refused once;
  the next replays the failure and so learns the cause. Taking the latest match was rejected as another guess.
- **Cost:** One commit per failed child, and format 7. A handler that does work after an error and quotes it with `%v` no longer has that child
  repeated.
- **Test:** `TestRedriveKeepsToleratedFailureWithTextOfCause`; `TestRedriveRepeatsReturnedFailureThatEffectFollowed` is its control.

The first version of the fix kept a failure only if `Child.Wait` had returned it. That repeated a child which the handler had cancelled, selected or
followed with `Method.Wait`. `TestRedriveKeepsEndOfChildThatHandlerLearnedWithoutChildWait` covers those.
