# A move gave the span of an attempt the status Error

- **Found by:** a model tester.
- **Symptom:** Every rolling deploy under `OpenNode` produced such spans.
- **Cause:** The interceptor exempted `ErrStopped`, but a node's shutdown ends attempts with `ErrMoved`.
- **Fix:** It exempts both.
- **Tests:** `testdata/bugs/calls/shutdown-marks-spans-as-errors`, which CI runs.
