# A wait with an unrelated context hid a cycle

- **Found by:** reading the godoc of `Method.Wait` (D27, docs H11).
- **Symptom:** Two calls stayed open without an error when a handler passed `context.Background()` to a wait for a call that was behind its own
  ordering key.
- **Cause:** Only the context told which attempt waits.
- **Fix:** Each attempt registers the id of its goroutine, which the runtime prints in a stack trace. A wait on that goroutine is an edge of the wait-for graph with any context.
  It still keeps its concurrency slot: a release could have stopped programs that hold a lock across it.
- **Limit:** A wait on another goroutine with an unrelated context looks the same as that of a client for which no handler waits. `docs/guarantees.md` has it.
- **Test:** `TestOrderingCycleThroughWaitWithUnrelatedContextFailsWithDeadlock` and `testdata/bugs/calls/unrelated-context-hides-wait-cycle`.
