# A founder that is replaced during `init` blocks the formation

**Fixed** by [the lock](../only-init-creates.md). Nothing runs before the lock exists, so a repeated `init` discards the groups and draws a new id. The rest of this file describes b445def9.

- **Found by:** varying [the lost disk](disk-lost-during-init-blocks-formation.md): the new pod has another name.
- **Symptom:** `init` times out, no node becomes ready, and `status` names the missing node and `callkernel force`. That command completed the formation.
- **Cause:** The survivors hold groups that cannot elect a leader without their creator. Only a replica without a log forms a group, and a silent creator may still run.
- **Fix:** Not attempted. A survivor would have to form a group while it keeps its log, which is the evidence that the old one has no change. No data is at risk meanwhile.
- **Test:** `testdata/bugs/membership/founder-replaced-during-init-blocks-formation`.
