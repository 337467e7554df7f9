# C19: a CURRENT_TIMESTAMP value was less than its own scanned value

**Found by** the model tester `reports`.

**Symptom.** `created_at >= ?` omitted the rows of its first second, and `<` included those at its end.

**Cause.** Arguments end in `+00:00`, and SQLite's own texts are prefixes of that.

**Fix.** A parameter that is a lower bound gets the shortest exact text. Upper bounds were already right. So ranges are right for both stored forms.

`=`, `IN` and row values still miss SQLite's form, since no text equals both. Dropping the suffix would break the stored rows. Passing a scanned value back in
its own layout was built and removed: it no longer matched the rows that earlier releases had stored from the same value, which defeats a `UNIQUE` constraint.

The model tester `disks` found that regression (`scanned-time-misses-stored-rows`). It also found that `x < ?1 OR x = ?1 AND id < ?2` now omitted rows,
so a statement that also tests the same time for equality keeps the earlier text. The other cursors of `timestamp-cursor-skips-rows` stay open.

**Cost.** None.

**Test.** `TestTimeArgumentComparesWithEveryStoredLayout`.
