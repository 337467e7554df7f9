# An owner that is unlisted without a drain keeps its shards (fixed)

**Found by** the model tester `remaining`. A new instance and a new caller used a directory without the old owner, and both owners ran calls for one key.

**No fix is possible.** The two directories have no entry in common, and the new disks are empty. No process has the name or address of one on the other side, so this is exactly the first start of a second deployment.
Drain an owner before it is unlisted.

A model that had not written this argument checked it against the script. It holds on both sides, since the old processes receive nothing from the new ones either. Only a
confirmation by an operator of every first start would prevent it, and the documented first start needs none.

**Third reading.** The argument holds. The script's new directory shares only a service name and the certificate authority with the old one, and neither leads to a process.

**Since then.** [A shard never changes its instance](../fixed-shards.md). The script now requires the refusal of that directory, and checks every row.
