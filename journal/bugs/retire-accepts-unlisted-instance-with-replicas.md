# `retire` accepts an unlisted instance that has replicas (fixed)

- **Found by:** the model tester `tools`.
- **Symptom:** An instance left the directory without a drain. `retire` succeeded although two nodes had its database, which its peers then never accept again.
- **Cause:** `checkNoReplica` asks the nodes of the instance's service, and the directory no longer names that.
- **Not attempted:** Asking every service is a small change, but two documented procedures retire such an instance on purpose: a move whose old owner is unlisted,
  and a database that has [missed a drain](../instance-removal.md). The refusal would have to tell those from a mistake, or get an override.
- **Test:** `testdata/bugs/shards/retire-accepts-unlisted-instance-with-replicas`.

**Since then.** [The lock](../fixed-shards.md) keeps an omitted instance in its service, so `retire` finds its replicas. Both procedures that retired one on purpose are gone.
