# A service that was added later confirmed empty databases

**Found by** the model tester `remaining`. Six instances started without their volumes, and those that the later service had never met confirmed updates.

**Cause.** An instance dialed its [confirmers](bug-a5-empty-instances-confirm-each-other.md) only while it was new.

**Fix.** Every `WitnessInterval`, it dials those that it has not met, until three of each service have stored its incarnation. That also covers a forced first start and an upgrade.

**Cost.** The same channels as after a first start. A listed service that never starts is dialed every 3 s.

**Remains.** A loss within the seconds before that dial. The script shows that, and passed with a wait of 8 s before the loss.

**Test.** `TestInstancesMeetTheConfirmersOfServiceThatIsAddedLater`.
