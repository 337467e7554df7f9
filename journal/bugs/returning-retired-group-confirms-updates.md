# The replaced nodes of a restored service confirmed calls when they returned

- **Found by:** a model tester, on real processes.
- **Symptom:** All nodes of a service from DNS were paused, and it was restored on new nodes. The old nodes continued, and confirmed 21 to 192 calls in about a second before
  they were fenced. The service lacked those calls, and no report listed them.
- **Cause:** The old nodes were still a majority of their group. They learned the new generation only from the record of a new node, after the next tick, DNS lookup and dial.
- **Fix:** After a start on an existing disk, and after a pause, a node's engines commit nothing until it has the records of the service's other nodes, or 2 s have passed.
  See [the options, and what remains](../generation-check.md).
- **Cost:** A restarted or resumed node commits only after 2 s if a listed node neither answers nor refuses the connection. Each commit reads the clock once more.
- **Tests:** `TestResumedReplacedNodesConfirmNoCall` (fails in 8 of 8 seeds without the fix), `TestRestartedReplacedNodesConfirmNoCall` (2 of 8), and the case.
