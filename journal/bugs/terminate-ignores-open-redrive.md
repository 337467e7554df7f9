# `terminate` reported success beside an open re-drive

- **Found by:** a model tester, as a lead without a case.
- **Symptom:** For a call that had been terminated and re-driven, the command printed "terminated" and exited with 0, while the re-drive went on.
- **Cause:** It looked only at the given call.
- **Fix:** It refuses a finished call with an open or expired re-drive, and names the open one.
- **Test:** `TestTerminateOfFailedCallNamesItsOpenRedrive`.
