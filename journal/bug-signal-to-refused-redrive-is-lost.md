# A refused re-drive drops the signals that it has accepted (open)

- **Found by:** a maintainer, from [the find of the model tester `sagas`](bug-refused-redrive-drops-signal.md).
- **Symptom:** A re-drive accepts a signal while it waits for a compensation, and is refused because that fails. The next one waits for the signal without an error.
- **Cause:** A takeover copies only the signals of the run that has the steps.
- **Not attempted:** Appending them to those of the failed run. The parent of a child sends them again itself, so the callee would also have to report them as kept.
- **Test:** `testdata/bugs/remaining/signal-to-refused-redrive-is-lost`.
