# A service that was added later confirmed empty databases

**Found by** the model tester `remaining`. Six instances started without their volumes, and those that the later service had never met confirmed updates.

**Cause.** An instance dialed its [confirmers](a5-empty-instances-confirm-each-other.md) only while it was new.

**First fix.** Every `WitnessInterval`, it dials those that it has not met, until three of each service have stored its incarnation. That also covers a forced first start and an upgrade,
but not a loss in the seconds before that dial.

**Second fix.** The verification of a new database also asks each instance of which it is a confirmer, and stores the incarnation of an active one at once. Only dialing would leave a race,
since a handshake otherwise stores nothing before both sides have started.

**Cost.** The same channels as after a first start. A listed service that never starts is dialed every 3 s.

**Limit.** An instance that does not answer within that second, and loses its disk before its own dial, has left no trace in the new service. For that service, it is
[a first start](lone-service-starts-empty.md).

**Tests.** `TestInstancesMeetTheConfirmersOfServiceThatIsAddedLater`, and `TestNewServiceKnowsEveryInstanceThatItConfirms`, seen failing without the second fix.
