# callkerneltest failed a correct client that uses View

- **Found by:** the model tester `single-copy`.
- **Symptom:** 21 of 100 seeds failed with `corrupt` or `storage_failed`.
- **Cause:** An injected read fault fails a `View` without stopping the kernel, and only a stop or a full disk repeated the client.
- **Fix:** Every disk fault repeats it.
- **Cost:** None.
- **Test:** `TestReadFaultRepeatsAClient`.
