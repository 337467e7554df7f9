# A result column whose name contained `?1` was renamed

- **Found by:** the model tester `cancels`.
- **Symptom:** The alias `"ok?1"` became `ok:id`. It was a regression of aaf62d10.
- **Cause:** The original spelling of parameters was restored in every column name, not only in those that are the text of an expression.
- **Fix:** Only names that the statement contains as an unquoted expression are changed. A reference to an unnamed column of a subquery by its parameter, as in
  `SELECT "?2" FROM (SELECT ?2, ?1)`, saw the renumbered text, and so returned the other column. It is now refused with `invalid_argument`.
- **Rejected:** Renumbering the identifier too would silently select another value if it names a table's column.
- **Cost:** 0579392 answered such a query. Its column needs an alias now.
- **Tests:** `TestIdentifierThatResemblesAParameterKeepsItsName` and `TestReferenceToRenumberedColumnIsRefused`, both seen failing without the fix.
