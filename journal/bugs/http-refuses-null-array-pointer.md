# HTTP refused `null` for a pointer to an array

- **Found by:** the model tester `values`.
- **Symptom:** 400 for a valid body.
- **Cause:** The check for short arrays counted `null` as 0 elements.
- **Fix:** It skips `null`.
- **Test:** `TestNullIsAcceptedForAPointerToAnArray`, and `testdata/bugs/payloads/http-refuses-null-array-pointer`.
