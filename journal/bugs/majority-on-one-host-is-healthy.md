# `status` called a majority on one host healthy

**Found by** the model tester `remaining`. Two of three nodes had one IP address.

**Cause.** The placement uses distinct hosts where there are enough, and nothing reported that there were not.

**Fix.** The leader reports such a host as its problem. Loopback addresses are exempt, since the first cluster and the tests use them.

**Cost.** `status` exits with 6 for a service on too few hosts. The copies are no safer than before.

**Test.** `TestHostIsReportedOnlyWithMajorityOfSeveralVoters` covers the rule, and only the reproduction covers `status`.
