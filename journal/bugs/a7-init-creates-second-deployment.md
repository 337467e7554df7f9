# A7: `init` created a second deployment

**Found by** the model tester `known`. `init` on empty nodes succeeded while the original nodes and their peer were down. A key ran twice, and a confirmed call was lost.

**Cause.** The survey took a refused connection, or 2 s of silence, as no objection.

**Fix.** A service with `instances` forms only once a node of every other service has answered. The survey is repeated, with the next nodes of each silent
service, and the nodes' problem names those services. Waiting nodes are ready, so a fleet can start one service after another. `init --force` overrides silence, but no objection.

**Cost.** A first start waits for all services of the directory. Two optional fields in the nodes' reports.

**Tests.** `TestInitWaitsForSilentServiceThatKnowsTheDeployment`, `TestListedServiceFormsOnlyAfterOtherServiceAnswers`.
