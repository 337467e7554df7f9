# `retire` fenced an instance that had an intact replica

**Found by** the model tester `procedures`. With two of three nodes down, the command succeeded.

**Cause.** It took any instance that did not run for lost.

**Fix.** It refuses while a node reports a replica with data.

**Cost.** One more request to each node of the service.

**Test.** `TestRetireRefusesInstanceWithReplica`.
