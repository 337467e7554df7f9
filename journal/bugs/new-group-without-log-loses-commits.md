# A new group without its log started without confirmed commits

**Found by** reading. The model tester `remaining` reproduced it with a power loss before the node's first restart, and deleted log files.

**Cause.** Until its first sync or close, a new group's label looked like that of an interrupted conversion.

**Fix.** Before a replica first runs its instance, it syncs a label with an index above 1, and keeps it so. Without its log it is then refused with `corrupt`.

**Cost.** One sync at the first takeover by a replica that was opened at index 1.

**Test.** `TestNewGroupWithoutLogFormsNoGroup`.
