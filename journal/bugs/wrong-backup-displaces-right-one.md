# The backup of another instance displaced the right one

**Found by** the model tester `restores`. The wrong file was replicated, and the right one then became `.unused`.

**Cause.** The node only logged that the file belonged to another instance, and created the group from it.

**Fix.** `OpenNode` fails with `wrong_database`, and names the file.

**Cost.** The node runs none of its instances until the file is replaced.

**Test.** `TestBackupOfOtherInstanceFailsOpenNode`.
