# `ui --address` omitted an instance that had moved to its node

**Found by** a model tester. The page said "None." for an open call.

**Cause.** The command asked for the node's instances once, and did not know the others of the service.

**Fix.** It repeats the question, at most once per second, and names the service's other instances as missing. The totals of a page that covers one node are lower bounds, and it no longer says that nodes which it did not ask have not answered.

**Costs and limits.** A node of 0579392 cannot list the other instances, which the page says.

**Tests.** `TestPageOfAddressFollowsFailover`, and `testdata/bugs/calls/ui-address-omits-moved-instance`, which was seen failing without the fix.
