# A12: stale DNS sent calls to staging

**Found by** the model tester `known`. A new caller's DNS answer had two addresses of staging and one of production. Its calls ran in staging, and it then fenced production.

**Cause.** The deployment with more answering nodes won.

**Fix.** The greeting of a node from DNS says where its directory locates both ends of the link. Of two deployments, the one that differs less from the caller's directory wins, and after a tie neither does.
A node that differs in both ends is always refused. A caller that never meets staging has nothing with which to fence production.

**Rejected.** Refusing a peer that knows another incarnation instead of being fenced. That fence is what stops a second deployment.

**Cost.** Up to 20 bytes in a greeting, and a caller's first stream waits for the second greeting. With two equal directories, new links wait until DNS is corrected.

**Second cause.** The script still fenced staging in 7 of 14 runs. Only the caller's own streams waited for the confirmation of a link, while staging could
open one on the link that the caller had dialed, and was then shown production's incarnation. Streams now wait in both directions, and a link whose greeting shows another
directory is closed at once, so it answers no survey either.

**Remains.** `identical-staging-gets-calls.md`.

**Tests.** `TestMajorityOfStaleRecordsGetsNoCall` and `TestOtherDeploymentOpensNoStreamOnDialedLink`.
