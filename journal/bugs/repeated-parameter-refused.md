# Valid SQL that repeats ?1 failed

- **Found by:** the model tester `disks`, in the fixes of this release.
- **Symptom:** "too many SQL variables" for bulk inserts that share parameters.
- **Cause:** The first fix of C20 gave each occurrence a parameter of its own.
- **Fix:** 8ac6036 shares them again; see [C20](c20-parameter-numbering.md).
- **Test:** `TestRepeatedParameterCountsOnceAgainstLimit`, which fails without the fix, and `testdata/bugs/sql/repeated-parameter-refused`.
