# A restored peer accepts a retired database (fixed)

- **Found by:** the model tester `tools`, from the code. Confirmed on real processes.
- **Symptom:** An instance was retired and its call resolved as cancelled. A peer was then restored from an earlier backup. The retired database returned where it reached only that peer, and charged.
- **Cause:** Each peer stores the retirement in its own channel, so the restore loses it. A peer tells only the retired instance and its successor, never a third one.
- **Not attempted:** A fix needs peers to list the retirements of third instances in a recovery, which is a new message. There was no time to test one.
  Repeating `retire` after the recovery prevents the charge, as the script's control shows, and the procedure now has that step.
- **Test:** `testdata/bugs/recovery/restored-peer-accepts-retired-database`.

**Since then.** [Generations](../fixed-shards.md#generations) are stored outside the databases, so the restored peer refuses the retired database. No new message was needed.
