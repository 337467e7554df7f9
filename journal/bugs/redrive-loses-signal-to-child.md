# A re-drive lost a signal to its child

- **Found by:** the model tester `embedding`.
- **Symptom:** The repeated child waited for ever for a signal that a saved step had sent.
- **Cause:** The caller deleted the signals of a finished call, although the callee keeps only those that a started run had stored.
- **Fix:** The final status says which signals the callee keeps. The caller saves the others as steps of the parent, and sends them to the child's re-drive.
  Acknowledgements could not tell: one can be lost, and a finished run acknowledges what it discards.
- **Cost:** One byte in such a status, and a kind of step in format 7. With a callee of 0579392, signals are sent again only if the child had not started.
- **Test:** `TestRepeatedChildReceivesEachSignalOnce` fails without the fix.
