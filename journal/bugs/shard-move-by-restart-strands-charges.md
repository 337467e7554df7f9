# `status` reported a release that had not happened

**Found by** the model tester `topology`.

**Symptom.** The old owner's node got the new directory by a restart. `status` exited with 0 while another node ran the instance with the old one, so charges committed after the copy.

**Cause.** The owned shards were compared only with the directory of the running node.

**Fix.** `status` reports the owned shards that its own directory gives away.

**Cost.** The field `owned_shards` in a summary.

**Test.** `TestStatusReportsShardsThatItsDirectoryGivesAway`.
