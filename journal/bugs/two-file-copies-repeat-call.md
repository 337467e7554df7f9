# Two plain file copies confirm each other

- **Found by:** reading the limits of [an earlier fix](two-restored-peers-repeat-call.md). A model tester reproduced it.
- **Symptom:** A finished call runs again with another result. It happens when caller and callee, each with one copy, are both restored from plain file copies. Restore from `callkernel backup`.
- **Cause:** Both have lost the evidence, so they look like two simultaneous moves.
- **Attempt:** The claim of another copy fenced a plain copy, as it does a backup. That also fenced an instance in two simultaneous moves that had lost nothing,
  which `TestTwoSimultaneousMovesContinueOpenCall` showed, so it was discarded.
- **No fix is possible** while such moves need no command. The originals may or may not have run after the copies were made. Neither changes a byte of the copies, the
  originals are gone, and no third process has met them. A rule for copies with an open call does not help, since a move continues open calls.
- **Test:** `testdata/bugs/recovery/two-file-copies-repeat-call`.
- **Outcome:** Fixed by [one commit path](../one-commit-path.md): a copied directory is refused, and a copied file counts as a backup, which confirms no other.
