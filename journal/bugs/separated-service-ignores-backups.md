# A separated service started an instance empty beside its backup

**Found by** a model tester (`recovery/separated-service-ignores-backups`).

**Symptom.** After the documented restore, the instance with the restoring node's name ran without rows, and every command exited with 0. On the first node, no backup was found at all.

**Cause.** `listDatabaseFiles` listed only the directory of the first instance, and compared base names. But the instance with the node's name has its file at `NODE.db`, and the others in `NODE.db.replicas`.
So a file in the wrong directory counted as a restore, and the group was created from a file that did not exist.

**Fix.** Each instance is looked for at its own path, and a name whose file does not exist never counts as restored. `NODE.db.replicas/NODE.db` is moved to `NODE.db` at the start. If both exist, the node refuses to start.

**Test.** `TestSeparatedServiceRestoresBackupsOnAnyNode`.
