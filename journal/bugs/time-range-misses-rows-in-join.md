# A time range missed rows beside an equality on another table's column

- **Found by:** the model tester `cancels`.
- **Symptom:** `sailings.day = ? AND charges.day >= ?` omitted the charges of that day.
- **Cause:** Column names were compared without their qualifiers.
- **Fix:** Names with different qualifiers are different columns.
- **Tests:** `TestTimeEqualityOnAnotherTableLeavesRangeRight`, seen failing without the fix, and `testdata/bugs/sql/time-range-misses-rows-in-join`.
