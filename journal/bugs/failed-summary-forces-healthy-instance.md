# `restore --force` could force the recovery of a healthy instance

- **Found by:** a model tester.
- **Symptom:** By reading only: if the summary of a running instance failed once, the command repeated its recovery with force. Between two leaders, that would put its open calls in doubt.
- **Cause:** Force followed every refusal with `invalid_argument`.
- **Fix:** It follows only the two refusals that ask for it: no peer has answered, or the database was replaced.
- **Tests:** `TestForceFollowsOnlyRefusalsThatAskForIt`.
