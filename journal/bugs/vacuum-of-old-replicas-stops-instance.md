# An offline VACUUM of every large or old replica stops the instance

- **Found by:** the developer who fixed [the general case](offline-vacuum-stops-instance.md).
- **Symptom:** All replicas wait for a snapshot. Their files keep their rows.
- **Cause:** `VACUUM` clears the label. 0579392 saves no `PATH-closed` from which to restore it, and the pages of a file above 256 MiB do not fit one log entry.
- **At first:** No fix was attempted for these two inputs. Nothing in a file of 0579392 shows its position after the `VACUUM`.
- **Test:** `testdata/bugs/upgrades/vacuum-of-old-replicas-stops-instance`. The large input needs over a gigabyte of disk, and has none.
- **Outcome:** Fixed: `force` continues from the latest rewritten file. The script now uses the files of crashed nodes, which have no position either.
