# A reader after a crash makes another program's write look like damage (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `Open` fails with `corrupt`. It happens when another program writes to a running single copy, the kernel crashes before its next
  commit, and a program then reads the file. Write only through the kernel, or run `callkernel adopt`.
- **Cause:** The reader checkpoints the other program's frames, which get checksums only after the kernel's next commit.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/reader-after-crash-before-commit-fails-open`, which is expected to fail.
