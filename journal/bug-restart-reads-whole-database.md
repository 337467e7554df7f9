# After a restart of all its nodes, an instance waits until its database has been read (a cost)

**Found by** the model tester `disks`.

**Symptom.** With one node and 4,000 MiB, the first commit followed a start after 1.5 to 5.5 s, instead of 0.06 to 0.32 s with 0579392, on busy cores.

**Cause.** The [fix of A1](bug-a1-stale-page-destroys-replicas.md) verifies each replica once per start. A failover to a running node is not affected.

**Kept.** A restart proof cannot replace the verification: in A1 the page is lost while the process is stopped, and the proof holds. Storing the table of
checksums with each sync would allow a verification in the background, but is a new file format, and was not tried.
