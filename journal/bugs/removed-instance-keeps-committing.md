# A removed instance kept running on another node, and its commits were lost

**Found by** the model tester `shards` (`testdata/bugs/shards/removed-instance-keeps-committing`). Of 120 confirmed calls, 4 to 11 had no effect, with no fault.

**Cause.** The removed node handed its instance to a node with the earlier directory. That node did not stop it after its own reload, and `GetKernel` kept returning it.

**Fix.** A node stops another node's instance that its directory lacks. `GetKernel` skips any unlisted instance, and a draining listed one of another node, which covers the time before the reload.

**Cost and limits.** `GetKernel` waits on a node that runs only such instances. `ListKernels` still has them while they run, since `drain --undo` needs them. A drained instance still commits for a kernel that the application has kept, and on its own node, whose traffic step 1 of the removal stops.

**Tests.** `internal/integration/removed_instance_test.go`. Both failed without the fix.
