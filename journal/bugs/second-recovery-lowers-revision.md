# The second recovery of one backup can lower a revision (a limit)

**Found by** [a seed](../relaxed-checks.md) of `lost-disks`, and reproduced on real processes. It is the exception of G6.

**Cause.** No peer that answers knows the first recovery, so both take the same generation, and only the clock orders them.

**No fix is possible** once the first recovery's database is lost and no peer has stored it. That is an argument, not an attempt. The second recovery then has the same file and the same answers as the first,
and a clock that may read the same or less. Any rule gives it the same revisions as a first recovery at that time, although clients may have seen higher ones. Waiting for silent peers does not help if they never met the first.

**Second reading.** The argument holds. Only state that outlasts the first recovery could order the two. The backup is copied and never written, the disk is lost,
and tmpfs ends with the reboot or the new host that follows a lost disk. A random or larger increment cannot exceed its own earlier result for certain.

**Test.** `testdata/bugs/recovery/second-recovery-lowers-revision`.

**Since then.** It is [a limit](../../docs/guarantees.md#the-limits-of-recovery). A recovery that reaches no peer needs `--force`, which the script asserts.
