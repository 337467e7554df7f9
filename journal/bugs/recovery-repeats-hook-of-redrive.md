# A recovery repeated the hook of a re-drive

**Found by** a model tester.

**Symptom.** A re-drive was open in the backup. Its hook committed twice, with two rows.

**Cause.** The recovered kernel drew a new id and a new ticket for the result.

**Fix.** The id is derived from the re-drive's `CallID`, and an existing row skips the hook. A row that release 6209476b has written has a random id, and is not
recognized.

**Test.** `TestRecoveryRepeatsNoHookOfRedrive`.
