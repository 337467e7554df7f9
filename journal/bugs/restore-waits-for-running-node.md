# A listed service could not restore its archive

**Found by** two model testers (`archive/restore-waits-for-running-node` and `recovery/listed-service-cannot-restore-archive`).

**Symptom.** `restore --in-place` failed after `--wait` with "these nodes ... have not answered", although all ran. That happened with 14 to 20 nodes, and with a few single copies.

**Cause.** A download needs the report of every node, but a node of a service without `instances` dials only those with which it shares a group.

**Fix.** A node dials all others while it has a download, and for a minute after a request has lacked a report. The command repeats that request, and still names the nodes that do not answer.

**Test.** `TestListedServiceOfUnconnectedNodesRestoresItsArchive`, with 5 single copies and with 20 nodes.
