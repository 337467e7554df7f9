# A backward clock step delayed a rejected call by its size

**Found by** a run of the fault tests under load.

**Symptom.** `TestRunInjectsEveryFaultAndCheckFindsALostDatabase` once left a call pending after `wrong_shard` and then `draining`. Its caller's clock had stepped back by 720 h.
The run was not kept and 18 further ones passed, so the cause is inferred from its timeline, and reproduced in the simulator.

**Cause.** `NotBefore` kept the end of the first backoff, which the step had moved into the future again. A step during a backoff had the same effect.

**Fix.** A call that loses its binding has no `NotBefore` in the future. The machine also remembers the range of its backoffs, and ends them when the clock falls behind that.

**Cost.** None without a step.

**Remains.** A step back between two processes still delays the calls that were in a backoff at the exit.

**Tests.** `TestClockStepDoesNotRepeatDelayOfCallThatDrainRejects`, `TestClockStepDuringBackoffOfRejectedCallDoesNotDelayIt`.
