# callkerneltest hung on a correct service with one node

- **Found by:** the model tester `single-copy`.
- **Symptom:** A call never finished in 8 of 100 seeds.
- **Cause:** That of [transient-damage-stops-sole-voter](transient-damage-stops-sole-voter.md).
- **Fix:** The same.
- **Test:** `TestSoleVoterContinuesAfterTransientDamage`, which hangs without the fix, and `testdata/bugs/calls/simulated-single-node-never-recovers`.
