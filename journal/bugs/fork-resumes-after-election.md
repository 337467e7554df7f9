# An election ended the stop at two histories

**Found by** the model tester `topology`.

**Symptom.** Two nodes logged the fork, a follower was elected and ran the instance, and `status` advised replacing the nodes of the other history.

**Cause.** Only the two replicas that had met knew of the fork.

**Fix.** Their nodes report it to all nodes of the service. Every replica then refuses to run, changes no member, accepts no removal, and names the fork as its problem.

**Cost.** A field in the report, which 0579392 ignores.

**Remains.** The evidence is not stored. It ends about 20 s after the histories last met, which is how deleting one resumes the instance. A new partition ends it too.

**Test.** `TestTwoHistoriesStopTheInstanceOnEveryNodeUntilOneIsDeleted`.
