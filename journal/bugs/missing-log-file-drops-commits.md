# A single copy started without the current file of its log

**Found by** a model tester (`storage/missing-log-file-drops-commits`).

**Symptom.** After a crash, the current one of `log-0` and `log-1` was emptied or deleted. The instance started, without the commits since the last rotation.

**Cause.** The older file was complete in itself, and an empty other file is also the normal state before the first rotation and during an erasure.

**Fix.** A sole voter writes an end mark behind the last batch of the older file, before it acts on the first batch of the next one. A log whose last valid file has that mark is damaged, for a start and for
`backup --database`. The mark has the length 0, so earlier releases take it for the end of the file. A record would have made them refuse the log. The restart proof alone is no evidence: it is lost with a reboot,
and also differs after a rollback of the whole disk, which a recovery handles.

**Cost.** One more synced block per rotation and start of a sole voter. If the disk has no space for it, the log continues, and each later batch tries again.

**Test.** `TestSoleVoterRefusesLogWithoutItsCurrentFile`.
