# A migration that never returns keeps its instance (open)

- **Found by:** reading `docs/migrations.md` (D27, docs H13).
- **Symptom:** The instance served nothing for the 130 s observed, although a node with the previous release could have run it.
  Its leader logs "a migration is still running", with the stack.
- **Cause:** `Migrate` is exempt from the timeouts of `Setup` and the writer, since a large migration takes minutes.
- **Fix:** Open, and not attempted. A timeout would also abort, at every try, a correct migration that computes or waits for long.
- **Test:** `testdata/bugs/remaining/hung-migration-keeps-instance`, which is expected to fail.
