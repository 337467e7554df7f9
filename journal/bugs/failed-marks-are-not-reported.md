# Failed writes of marks were not reported

**Found by** a model reviewer.

**Symptom.** If only `nodes/` was unwritable, the retention stopped and recent times of idle instances were refused, without a problem in `status`.

**Cause.** The failure was only counted.

**Fix.** It is a problem of each instance of the node, until a write succeeds.

**Test.** `TestFailureOfMarksIsAProblem`.
