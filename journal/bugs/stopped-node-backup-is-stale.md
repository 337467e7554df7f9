# The backup of a node that was shut down lacks confirmed rows

- **Found by:** a model tester.
- **Symptom:** `callkernel backup` exited with 0, and had 10 of 100 confirmed rows.
- **Cause:** It took a cleanly closed file for a stopped instance, although the instance had continued on the other nodes.
- **Fix:** Only a running node or the log can show that a file is current. The backup of a stopped node needs `--allow-stale`, unless its log shows it as the sole voter.
- **Test:** `TestBackupRefusesReplicaOfNodeThatWasShutDown`.
