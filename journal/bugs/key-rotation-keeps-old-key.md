# The documented key rotation left an archive that no remaining key could read

**Found by** a model tester.

**Symptom.** After a rotation without a restart, the nodes still encrypted with the old key, also once it had left the file. `status` exited with 0, and
`restore` with 5.

**Cause.** `OpenNode` read the key file once. A reload alone would not have sufficed: an idle instance gets no further base copy, so its only one would have
kept the old key for ever.

**Fix.** A node reads the file in every interval. It keeps its keys and reports a problem if the file is invalid. Each segment states its key and since when the
chain has used that. A change is followed by a commit, a checkpoint and a base copy, also in an idle instance.

**Cost.** One base copy per instance after each change of the first key, and after the upgrade of an encrypted archive, whose segments state no key.

**Test.** `TestRotatedKeyRestoresIdleInstanceWithoutRestart`, and the case `archive/key-rotation-keeps-old-key`.
