# A backup continued an incomplete one of another deployment

**Found by** a model tester, by reading.

**Symptom.** Within an hour of an interrupted backup, one of another deployment to the same directory kept its files, and completed it.

**Cause.** The marker named only the instances.

**Fix.** It also names the id of each service whose lock the command has, and a command without that lock is refused.

**Test.** `TestBackupOfOtherDeploymentContinuesNoIncompleteOne`.
