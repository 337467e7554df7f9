# A wait with an unrelated context hides a cycle (open)

- **Found by:** reading the godoc of `Method.Wait` (D27, docs H11).
- **Symptom:** Two calls stay open without an error when a handler passes `context.Background()` to a wait for a call that is behind its own
  ordering key.
- **Cause:** Only the context tells which attempt waits.
- **Fix:** Open, and not attempted. The stack shows that some handler waits, but not which. That needs goroutine-local state, which Go does not
  offer, and would still miss a wait on another goroutine. Refusing such waits would break programs in which they cause no cycle.
- **Test:** `testdata/bugs/remaining/unrelated-context-hides-wait-cycle`, which is expected to fail.
