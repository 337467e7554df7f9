# A time in a deploy without the archive restored an earlier state

**Found by** a model tester.

**Symptom.** `restore --at` a time between two deploys with an archive exited with 0, and returned the state from the start of that period.

**Cause.** A commit of a leader without an archive has no time. It got the time at which a later node loaded it, and the reader took that upper bound for a
later commit.

**Fix.** Such commits are preceded by a stored discontinuity, which makes their period a gap in `restore` and `archive`. See [the
decision](../archive-proofs.md).

**Cost.** The gap begins at the last commit with a time, not at the last mark. `--allow-earlier` returns the state of that commit.

**Test.** `TestPeriodWithoutArchiveIsAGap`, the scenario `archive`, and the case `archive/unarchived-period-restores-earlier-state`.
