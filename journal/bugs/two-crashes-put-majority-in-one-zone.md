# After two crashes in one zone, spares put a majority into another zone

- **Found by:** the model tester `restores`.
- **Symptom:** An instance had two voters in one zone, although the zone of the crashed nodes still had a running node.
- **Cause:** `chooseSpares` reserved one substitute for each placed node. If that was down too, the other three spares could all be of other zones.
- **Fix:** Each placed node also gets its second best substitute, by hosts and zones, unless another spare is as good.
- **Cost:** With three zones or hosts, an instance has up to six spares instead of four.
- **Remains:** If a placed node and both substitutes crash, a further node of their zone is used only once they count as dead, after 5 minutes.
  Spares are few because an empty node asks each of them.
- **Test:** `TestEachReplicaHasTwoSparesInItsFailureDomain`.
