# A time before the retention was reported as damage

**Found by** the simulator.

**Symptom.** In 2 of 1,200 seeds of the scenario `archive`, such a restore failed with `corrupt` instead of `expired`. The scenario then accepted both.

**Cause.** A delayed write brought back the manifest of a base whose other objects the retention had deleted.

**Fix.** A reader omits the leading bases that have neither a page nor their first segment. The scenario accepts only `expired` again.

**Test.** `TestManifestOfPrunedBaseIsNoDamage`, and the scenario `archive`.
