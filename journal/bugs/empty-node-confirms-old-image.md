# An empty node let an old image lead

**Found by** the model tester `topology`.

**Symptom.** As in [A19](a19-old-image-with-old-directory-leads.md), with one empty spare node in the partition of the image.

**Cause.** The first fix of A19 accepted any other node's record at a count of 1. The empty node had got its record from the image.

**Fix.** That shortcut is removed. A node that has been cut off since before the growth would have misled it too.

**Cost.** With `replicas: 1`, a node without a restart proof waits while two other nodes of its service are silent, or the only other one.

**Test.** `TestImageOfSoleVoterDoesNotLeadInPartition/with_an_empty_spare`.
