# An outdated mark could make a restore omit an instance

- **Found by:** a model tester, by reading.
- **Symptom:** If a node with an outdated directory stored the latest mark, `restore` would omit a new instance, although `--directory` listed it.
- **Cause:** Only the latest mark named the instances.
- **Fix:** An instance that `--directory` lists and that has objects is restored too. With `--at`, every archived instance of that time is.
- **Limit:** Without either option, the latest mark still decides.
- **Test:** `TestDirectoryAddsArchivedInstanceThatLatestMarkLacks`. It was not reproduced on processes.
