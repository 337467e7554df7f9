# The upgrade overlooked times inside JSONB

- **Found by:** a model tester.
- **Symptom:** After the upgrade from b445def9, a lookup with the same time argument found no row.
- **Cause:** The search for times with the suffix examined only text values, so later arguments lost the suffix.
- **Fix:** It also examines blobs that are valid JSONB. Such a database keeps the suffix, and `ConvertTimes` lists the column.
- **Tests:** `testdata/bugs/upgrades/adopted-times-miss-jsonb-row`, which CI runs.
