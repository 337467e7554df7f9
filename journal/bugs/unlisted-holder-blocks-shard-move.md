# A shard move waits for a caller that no longer lists the old owner (fixed)

- **Found by:** reading [shard-handoff.md](../shard-handoff.md) (D27, journal H9).
- **Symptom:** A run waits for a descendant in its own moving shard, whose caller has a directory without the old owner. The run was still open after 25 s,
  and finished once that directory listed the old owner again. By the code, the descendant otherwise fails after `RejectionTimeout`.
- **Cause:** Only the old owner may run the descendant, and the caller has no address for it and accepts no connection from it.
- **Fix:** Open, and not attempted. The caller would have to trust an instance that its directory has removed, or the new owner would have to run a call beside the old one.
  The documented order of a move and of a removal avoids it.
- **Test:** `testdata/bugs/shards/unlisted-holder-blocks-shard-move`.

**Since then.** [A shard never changes its instance](../fixed-shards.md). The script now requires the refusal of that directory, and checks every row.
