# A starting node denied a service that it knew

**Found by** the model tester `topology`. Empty disks formed the service again, and old keys ran twice.

**Cause.** A node answered the survey from memory before it had opened any instance.

**Fix.** It stays silent until it has read the channels of an instance, unless all nodes agree that its own service does not exist.

**Cost.** A first start can take 2 s longer for each three nodes that are asked and run no instance.

**Test.** `TestNodeThatHasOpenedNoInstanceDeniesNoService`.
