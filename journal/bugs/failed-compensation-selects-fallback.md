# A parent answered the refused re-drive of its child with a fallback

- **Found by:** the model tester `sagas`, after an upgrade from 0579392, and by a maintainer with a failed compensation.
- **Symptom:** The booking was done with the charge of the child's first run and an invoice.
- **Cause:** The handler got `redrive_refused` as an ordinary error.
- **Fix:** A wait for such a child fails the run in the kernel. No failure of the child is saved, so the next re-drive repeats it.
- **Cost:** A handler can no longer tolerate a refused child. If the cause is permanent, the parent needs `--force`.
- **Limit:** A handler that learns of the refusal from a status or from rows is not stopped; [waits in a `Do` or a goroutine](step-wait-selects-fallback.md) were added later. Nor is the replay of a child step of format 6, since the handler may have gone on from it.
- **Test:** `TestRefusedChildFailsParentWithoutFallback` and `testdata/bugs/cancels/failed-compensation-selects-fallback` fail without the fix.
  `testdata/bugs/upgrades/upgrade-refusal-selects-fallback` is the tester's case.
