# Faults of workflows that stay open

The model testers `workflows` and `replays` suspected these, or the documents admitted them. Each case is in `testdata/bugs/replays`, reproduces the fault,
and is expected to fail.

| Case | Cause | Why it is not fixed |
|---|---|---|
| `wrapped-error-retries-replaced-step` | The handler returns an error whose fallback has charged | No record tells a fallback from an alert. Keeping such errors lost a refund (bug-returned-error-is-never-retried.md) |
| `collected-error-hides-changed-branch` | An effect between an error and its return gets no `MustReplay` | It would also suspend the re-drive of each handler with a compensated hold and an alert |
| `cancelled-redrive-ends-chain` | A deadline or cancel stops a re-drive before its handler starts | No cancelled call can be re-driven, as documented. No fix was attempted |
| `outside-kills-fail-healthy-call` | Each attempt ends with the process | An outside SIGKILL leaves the same records as exhausted memory |
| `wrong-clock-fires-all-ticks-early` | `FireAllMissed` follows the wall clock | A wrong clock looks like downtime |

A refund that has failed for good is counted among the failed calls of `status`, and can be re-driven. It has no problem line of its own.
