# A19: an old image with its old directory led alone

**Found by** the model tester `known`.

**Symptom.** An isolated node on an image from the time of `replicas: 1`, with that directory, answered reads and confirmed commits that were later discarded.

**Cause.** Its record and its directory both said one copy, so it was its own majority.

**Fix.** A sole voter without a restart proof also waits at a count of 1, until
the possible voters have answered as in [A3](a3-old-image-overwrites-majority.md). That also covers a service that began with one copy, which a stored flag
"has had more voters" would not.

**Cost.** In a service of several nodes with `replicas: 1`, a rebooted node runs its instances only once all but one of the others have answered. [One answer](empty-node-confirms-old-image.md) was not enough.

**Remains.** An image from a time when the service had one node, in a partition in which its directory or DNS names no other, has nobody to ask.

**Test.** `TestImageOfSoleVoterDoesNotLeadInPartition`.
