# One commit with a future time truncated the restores of every time before that

**Found by** a model tester.

**Symptom.** A leader's clock was one hour ahead for one commit. `restore --at` a later time exited with 0 and lacked all commits since the step.

**Cause.** The search stopped at the first commit with a later time, and took that as its proof. A mark with a future time proved too much in the same way.

**Fix.** The node stores each step as a discontinuity, and times are compared only between two of them. A time that no clock has shown, or that the clocks have
shown twice, is refused. A mark counts only for its own index, and only with the clock of that commit. See [the decision](../archive-proofs.md).

**Cost.** Two more listings per restored instance. One commit and one empty object per step and instance.

**Test.** `TestCorrectedClockStepHidesNoState`, `TestClockThatWasAheadSinceTheTakeoverGivesNoWrongState`, `TestMarkOfSteppedClockProvesNoSkippedTime`, the
scenario `archive`, and the case `archive/corrected-clock-step-truncates-restore`.
