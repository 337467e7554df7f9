# A clock step of 4 s made an earlier idle period unrestorable

**Found by** a model tester (`archive/clock-step-hides-earlier-idle-period`). [The discontinuities](../archive-proofs.md) had introduced it, and no release has it.

**Symptom.** An instance was idle, its node restarted, and the node's clock later went back by 4 s. `restore --at` then refused every time of the idle period.

**Cause.** A clock that goes back can have been ahead since its leader's takeover. So the whole pause before that takeover became a gap, whatever its length.

**Fix.** If the process has measured the step, the gap has only that length and 1 s. The rest of the pause stays in the segments, so that a further step extends the gap.

**Not fixed.** If the time goes back across a restart or a failover, no process has measured the step. The difference of the two commits' times is only a lower bound, since it lacks the
real time between them, so a gap of that length would give wrong states. The whole pause is then still refused.

**Test.** `TestBackwardClockStepsHideOnlyTheirDurationBeforeATakeover`.
