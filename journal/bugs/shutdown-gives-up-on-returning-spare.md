# Shutdown gave up just before a spare node returned

- **Found by:** the seeds 12001367 and 12004714 of `operator`, among 10,000 new ones. No commit was at risk.
- **Symptom:** `Shutdown` returned `ErrReplicasNeeded` although every other node was ready.
- **Cause:** The only spare node had a partial DNS answer without itself, so the record listed it as leaving. `Shutdown` expected such a node back only for 10 s after its own process had first met it.
- **Rule:** A shutdown waits up to 20 s for a running node that only its own DNS answer omits.
- **Not chosen:** Counting a partial answer as a fault that explains the refusal. That would have loosened the simulator's check.
- **Cost:** In a scale-down, a node whose own DNS answer is outdated can wait until its next one.
- **Test:** `TestShutdownWaitsForSpareWithPartialDNSAnswer`, whose seeds both failed without the rule.
