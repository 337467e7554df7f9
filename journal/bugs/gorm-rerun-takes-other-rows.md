# The GORM example overwrote rows when its function ran again

- **Found by:** the model tester `clients`. 0579392 has the same example.
- **Symptom:** Under load, with another function that aborted the shared transaction, a confirmed shipment lost its pallets to another one: 4 of 4 runs within 900 shipments.
- **Cause:** The example in `docs/sql-libraries.md` passed `Create` a variable from outside the function. GORM writes generated ids into it, so the second run sent them again, as an upsert.
  The example thus broke the rule that a function has no effect outside its `Tx`.
- **Fix:** The example builds the model inside the function, and the page says why. The kernel is unchanged: it cannot see or restore a function's variables. A program that has copied the old example must be changed.
- **Test:** `testdata/bugs/sql/gorm-rerun-takes-other-rows` runs the corrected example, and the former one with `OUTER_MODEL=1`.
