# D1: a reused address deadlocked every node

**Found by** the model testers `membership` and `history`.

**Symptom.** A pod got the IP address that a pod of another service had just released. Every node of both services then blocked on its own mutex.

**Cause.** `continueWatch` found links by address alone. So the watch of the departed pod took the internal link to the new one for its own, and closed it.
`CheckContacts` delivered that close on the calling goroutine, which holds `Node.mutex`, and the handler locked it again.

**Fix.** A watch uses only links of its own service (`findSharedLink`), and `CheckContacts` delivers its events in another task.

The other calls between `node`, `mux` and `replication` were read for the same mistake. Every remaining `Mux.update` runs in an alarm or a handler of the network, or
produces no event. `FindLeader`, `FindMember` and `GetDirectory` read atomic values, and `Notify` only sets a signal.

**Cost.** None.

**Test.** `TestWatchOfFormerOwnerOfAddressLeavesLinkToNewOwnerOpen`.
