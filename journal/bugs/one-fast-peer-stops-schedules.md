# One peer with a fast clock stops the schedules of a recovered instance

- **Found by:** a model tester.
- **Symptom:** After a recovery during which one of two peers had a clock that was a day ahead, no tick fired.
- **Cause:** `skipTicksDueAtPeers` took the upper median of the peers' clocks, and a separate one of the instances of its own service, where one clock could decide alone.
- **Fix:** It takes the lower median of all peers, and that of the other services. Using the own service only if there is no other was rejected: one slow peer would then
  outvote any number of correct instances, and ticks would repeat.
- **Test:** `TestRecoverySkipsOnlyTicksThatAreDueAtMostPeers`, and `testdata/bugs/recovery/one-fast-peer-stops-schedules`.
- **Cost:** If the recovering node and half of its peers are behind, ticks of the lost commits repeat. A sole peer of another service that is ahead still delays the ticks.
