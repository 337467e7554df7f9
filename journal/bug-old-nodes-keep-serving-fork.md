# Nodes of 0579392 keep serving a second history (open)

- **Found by:** reading. It is what remains of [a fork that overwrote upgraded voters](bug-old-release-fork-overwrites-majority.md).
- **Symptom:** Old nodes answer without confirmed rows until an operator chooses a history. It takes an unfinished upgrade from 0579392, a disk image
  from a time of one copy, and a partition with two old spare nodes.
- **Cause:** The 0579392 executable lets that image lead, and adds the spares to its group.
- **Why it stays open** (an argument, not an attempt): Every member of the fork runs 0579392, and no upgraded node reaches it while it forms.
  Stopping it after the partition was not attempted.
- **Test:** None fails. `testdata/bugs/remaining/old-release-fork-overwrites-majority` creates the fork, and passes if the confirmed rows survive.
