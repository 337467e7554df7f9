# A reader after a crash makes another program's write look like damage (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `Open` fails with `corrupt`. It happens when another program writes to a running single copy, the kernel crashes before its next
  commit, and a program then reads the file. Write only through the kernel, or run `callkernel adopt`.
- **Cause:** The reader checkpoints the other program's frames, which get checksums only after the kernel's next commit.
- **Fix:** Not attempted. After the reader's checkpoint, the page has changed content and its old checksum, exactly like damage, so `Open` must refuse it. Polling for foreign
  frames would only shorten the window. Closing it needs a seal that lasts while the kernel runs, or a ban on other writers.
- **Test:** `testdata/bugs/remaining/reader-after-crash-before-commit-fails-open`, which is expected to fail.
