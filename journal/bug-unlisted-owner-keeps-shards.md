# An owner that is unlisted without a drain keeps its shards

**Found by** the model tester `remaining`. A new instance and a new caller used a directory without the old owner, and both owners ran calls for one key.

**No fix is possible.** The two directories have no entry in common, and the new disks are empty. No process has the name or address of one on the other side, so this is exactly the first start of a second deployment.
Drain an owner before it is unlisted.
