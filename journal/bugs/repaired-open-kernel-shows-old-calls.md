# Under `Open`, commands read the replaced file after a repair

- **Found by:** a model tester.
- **Symptom:** `calls list` omitted every later call, and `cancel --label` exited with 0 without cancelling the charge.
- **Cause:** The admin server kept one read connection for as long as the kernel ran, but a kernel from `Open` outlasts the replacement of its file.
- **Fix:** That connection belongs to one engine of the kernel.
- **Tests:** `testdata/bugs/cli/repaired-open-kernel-shows-old-calls`, which CI runs.
