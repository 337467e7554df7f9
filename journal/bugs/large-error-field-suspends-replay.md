# An error with a large field suspended each replay

- **Found by:** the model tester `embedding`.
- **Symptom:** `errors.As` for an error with an HTML body of 3,600 bytes suspended an unchanged handler.
- **Cause:** Fields were saved only up to 8 KiB of JSON.
- **Fix:** The fields of the errors that a handler asks for may have 512 KiB for each step.
- **Cost:** Such a step stores them. Larger ones still suspend the replay.
- **Test:** `TestReplayRebuildsErrorWithLargeField` fails without the fix.
