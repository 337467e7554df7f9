# C14: A field that moved into an empty struct arrived as 0

- **Found by:** the model tester `connectors`.
- **Symptom:** A deposit of 500 arrived as 0 after a deploy had moved it into an `omitzero` struct.
- **Cause:** The comparison knew only the names of objects that the document contained.
- **Fix:** An unknown member with a value is also compared with the names below omitted, null and empty values. That alone would refuse a plain
  addition or removal of a common name such as `id`, so the sender marks the names that its own type has twice.
- **Failed attempt:** Counting the paths through a recursive type marked all its names. The larger requests lowered
  `TestSlowPathsKeepThroughputOfBacklog` from 928 to 778 calls/s.
- **Cost:** 4 bytes for each such name. A payload of 0579392 has no marks, and needs a `removed` tag in that case.
- **Test:** `TestMoveIntoAnEmptyStructIsRefused`.
