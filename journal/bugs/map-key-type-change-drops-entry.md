# A change of a map's key type dropped an entry

- **Found by:** the model tester `records`.
- **Symptom:** `map[string]int{"7": 500, "07": 300}` was done with one entry after a deploy had changed the key type to `int`.
- **Cause:** The receiver compared the values of a map, but not the number of its keys.
- **Fix:** It refuses an object in which two names are one key of its type.
- **Cost:** A payload with a map whose keys are not plain strings is encoded once more when it is decoded.
- **Test:** `TestNamesThatAreOneMapKeyAreRefused`, seen failing without the fix, and `testdata/bugs/payloads/map-key-type-change-drops-entry`.
