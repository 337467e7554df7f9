# A bulk cancel held no run of a service with a dot in its name

- **Found by:** a model tester, as a lead without a case.
- **Symptom:** By reading: the hold of an unbound call went to no instance, so the call could start during the cancel.
- **Cause:** The command took the method's name up to its first dot for the service.
- **Fix:** It takes the longest service of the directory with which the name starts.
- **Test:** `TestFindServiceAllowsDotsInNames`.
