# A backward clock step hid two days of history

**Found by** a model tester.

**Symptom.** A leader's clock was two days behind for 4 s. `restore --at` any time in those days exited with 0, and returned the state of the step.

**Cause.** The step caused a base copy with the wrong time, and the reader selected the last base whose time did not follow `--at`.

**Fix.** The reader first selects the span between two discontinuities that has the time, and then the last of the leading bases. In an archive without
discontinuities, it refuses a time for which the bases or the next 200 segments are out of order. See [the decision](../archive-proofs.md).

The retention had the same mistake: it took such a base for expired, and could delete the states before it up to a day early. It now counts a base as no older than
the discontinuities before it.

**Test.** `TestCorrectedClockStepHidesNoState`, `TestTimeThatAClockHasShownTwiceIsRefused`, the scenario `archive`, and the case
`archive/backward-clock-step-hides-history`.
