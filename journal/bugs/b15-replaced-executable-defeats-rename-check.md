# A replaced executable defeated the rename check

- **Found by:** the model tester `workflows`.
- **Symptom:** An old process saved steps under the checksum of the new release, which then repeated a renamed child.
- **Cause:** The checksum came from the path of the executable, at the first takeover.
- **Fix:** On Linux it comes from `/proc/self/exe`, which is the running file.
- **Cost:** None.
- **Test:** `TestBuildIsThatOfRunningExecutable`.
