# The fenced nodes of a replaced group handed its instance to one another without a backoff

- **Found by:** a model fixer, in the logs of `recovery/returning-retired-group-confirms-updates`.
- **Symptom:** The old group reached term 160 within 5 s on real processes, and term 1,597 within 10 s in the simulator. Each term opened the database and committed.
- **Cause:** A node ends the backoff after a fence once another node runs the instance, since that one must have recovered the database. But the successor ran in another group.
- **Fix:** Only the leader of the node's own group counts. A first attempt counted any member of that group, and reached term 1,171, because the old group adds the new nodes as learners.
- **Test:** `TestFencedReplacedNodesKeepTheirBackoff`.
