# A re-drive by filter repeats a failed refund that its hook has replaced (open)

- **Found by:** the model tester `sagas`, from the code. It is the remainder of [the same bug with an expired refund](bug-redrive-repeats-retried-refund.md).
- **Symptom:** `OnResult` answered a failed refund with a credit. `callkernel redrive FILTER` then refunded too, and exited with 0. a2f3810d fails too.
- **Cause:** A filter selects every failed call, and no record says whether the calls of a hook replace it or only report it.
- **Fix:** Not attempted. A filter could skip a failed compensation whose hook has made a call, so that only its id re-drives it.
- **Test:** `testdata/bugs/remaining/filter-redrives-replaced-refund`, which is expected to fail.
