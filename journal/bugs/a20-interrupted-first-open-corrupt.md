# A20: a kill during the first Open made every later one fail

**Found by** the model tester `storage`.

**Symptom.** Each start reported a file that was longer than its header said.

**Cause.** SQLite truncates after it removes the journal. The next start sealed the file with the surplus.

**Fix.** `StampPages` truncates the file to its page count. A file that 0579392 has already sealed stays refused.

**Cost.** None.

**Test.** `TestFileWithSurplusPagesBecomesReplica`.
