# One unreadable sector of the log failed `OpenNode`

**Found by** reading. The model tester `remaining` reproduced it on a follower whose two peers were intact.

**Cause.** EIO in the log was `storage_failed`, and was not handled like damage.

**Fix.** Up to 16 unreadable blocks of a file count as damage: the file is truncated after its valid batches, and the other voters confirm the node. `OpenNode` still fails, and changes nothing, for a sole voter,
for more blocks, or if a block is readable again, since an outage of shared storage must not truncate every log.

**Cost.** That start has no restart proof.

**Test.** `TestUnreadableLogSectorIsDamageOnlyIfLastingAndReplicated`.
