# A disk that is lost during `init` blocks the formation (open)

- **Found by:** the model tester `membership` (D26), in 1 of 80 runs. With a random kill time, it recurred in 3 of 80 more.
- **Symptom:** `init` times out, no node becomes ready, and some instances report "No majority of the voters can be reached".
- **Cause:** A group grows from its creator to all voters through a joint configuration, whose outgoing quorum is the creator alone. Without that
  disk no leader can be elected, and `permitsFormation` refuses to replace a joint configuration. The script pauses the creator in that state, and failed 8 of 8 times.
- **Fix:** Open, and not attempted. The end of the joint configuration, and changes after it, may have committed without a survivor knowing that.
  A fix must show from every survivor's log that none has a change. `callkernel force INSTANCE --yes` completed the formation.
- **Test:** `testdata/bugs/remaining/disk-lost-during-init-blocks-formation`, which is expected to fail.
