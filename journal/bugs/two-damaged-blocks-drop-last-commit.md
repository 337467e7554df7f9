# Flipped bits in two blocks dropped the last commit

- **Found by:** reading the limits of [an earlier fix](a23-damaged-wal-commit-is-dropped.md). A model tester reproduced it.
- **Symptom:** A single copy started without its last confirmed commit, and without an error, after a power loss and a flipped bit in each of two blocks of that commit.
- **Cause:** The parity record restored one block. Without the unsynced marker, more damage looked like a torn write.
- **Fix:** The record's unused bytes now hold 12 bytes per block, from which `Open` restores one 8-byte word in every block, beside one whole block. The hash of the
  commit confirms the result. That covers writes of up to 338 blocks, in a sole voter's log too. Wider damage [is open](two-zeroed-blocks-drop-last-commit.md).
- **Cost:** One further XOR over each commit of a single copy, and no further I/O.
- **Tests:** `TestRecordRepairsOneWordInEachBlock`, and `testdata/bugs/storage/two-damaged-blocks-drop-last-commit`, which was seen failing without the fix.
