# A power loss could undo a new lock file or certificate

**Found by** a model tester, by reading.

**Symptom.** None was seen. `init` and `certs` could report a file that a power loss then took back.

**Cause.** `system.ReplaceFile` synced the file, but not the directory after the rename.

**Fix.** It syncs the directory too.

**Test.** None: the function uses the operating system's files directly, so no test can cut the power below it.
