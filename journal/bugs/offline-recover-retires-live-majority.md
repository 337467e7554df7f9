# `recover --database` retired an instance that had its majority

**Found by** the model tester `procedures`. Three intact copies were fenced, and the report listed effects as lost that they had.

**Cause.** A recovery without a log asked no other node of its service.

**Fix.** It asks them first, and refuses while one runs the instance, or holds a replica that no node has found fenced.

**Cost.** The command waits for `--timeout` if a node is down.

**Test.** `TestOfflineRecoveryRefusesInstanceThatOtherNodesRun`.
