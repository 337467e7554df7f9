# Staging took production's calls

**Found by** a model tester.

**Symptom.** With the default search path, a staging role used the tables in `public`. Both relays took calls from one outbox.

**Cause.** `Open` accepted tables in any schema of the search path, and each relay took the other's cursor for lost commits.

**Fix.** `Open` refuses tables behind the first schema. The first relay stores the service id, and a relay with another one stops. A process without a node has
no id, so two deployments with the same first schema still write to one outbox.

**Cost.** A role whose search path begins with another existing schema than that of the tables must change it.

**Test.** `TestOpenRefusesTablesInLaterSchema`, `TestRelayRefusesOutboxOfOtherDeployment`.
