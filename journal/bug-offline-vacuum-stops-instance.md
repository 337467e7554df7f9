# An offline VACUUM of every replica stops the instance (open)

**Found by** the model tester `disks`.

**Symptom.** All three replicas wait for a snapshot. Their files keep their rows.

**Cause.** `VACUUM` clears the label, so no file has a position in the log.

**Not fixed, and not attempted.** Treating such a file as a restore would choose the first node by name. A follower can have closed before it applied the last
confirmed commit, and without the labels nothing shows which file has it.

**Test.** `testdata/bugs/disks/offline-vacuum-stops-instance`, which is expected to fail.
