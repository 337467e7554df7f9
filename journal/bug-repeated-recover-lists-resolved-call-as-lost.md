# A repeated `recover` lists a resolved call as a lost effect

**Found by** the model tester `restores`. The operator had completed an abandoned run, and resolved its call as done.

**Cause.** The caller's record does not say that an operator decided it.

**Tried without success.** Recognizing such a call by a `RunID` of 0. A call that was running keeps its `RunID`, and clearing that would hide extra effects from the caller's own recovery.
A fix needs a stored flag and a field in the peer's list.
