# A clone kept the replica after its original restarted

**Found by** the model tester `records`. Script: `testdata/bugs/membership/clone-keeps-replica-after-restart`.

**Symptom.** A clone that no peer could reach became the voter while its original restarted. The original did not rejoin for as long as the clone ran.

**Cause.** Replication trusts the process on its outbound connection. The multiplexer served that dial from the link that the clone had opened, so the peers refused the original.

**Fix.** When a second process claims a name, and the outbound connection uses a link that the peer has dialed, the node reads the hello at the peer's address on a new link.
If that is another process, it disconnects and dials again, on the new link.

**Rejected.** Always dialing a separate link changes every service's connections for a rare fault. Closing the outbound connection on each conflict would look like an exit
to a healthy original.

**Cost.** One more connection after a conflict. While no process listens at the address, a clone is still accepted, as a rolled-back disk is.

**Tests.** `TestProcessAtPeerAddressDecidesBetweenOriginalAndClone`, `TestDialPeerAddressBypassesLinkOfClone`. The script fails without the fix.
