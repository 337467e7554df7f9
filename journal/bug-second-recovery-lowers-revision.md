# The second recovery of one backup can lower a revision (open)

**Found by** [a seed](relaxed-checks.md) of `lost-disks`, and reproduced on real processes. It is the exception of G6.

**Cause.** No peer that answers knows the first recovery, so both take the same generation, and only the clock orders them.

**No fix is possible** once the first recovery's database is lost and no peer has stored it. That is an argument, not an attempt. The second recovery then has the same file and the same answers as the first,
and a clock that may read the same or less. Any rule gives it the same revisions as a first recovery at that time, although clients may have seen higher ones. Waiting for silent peers does not help if they never met the first.

**Test.** `testdata/bugs/remaining/second-recovery-lowers-revision`, which is expected to fail.
