# An aborted child was refused at another instance

- **Found by:** a model tester, in a check of [started steps](../started-steps.md).
- **Symptom:** `OnAbort` had undone a child, whose routing key changed in the re-drive. The new instance refused it for lack of its steps.
- **Cause:** The callee's report decided the plan, but was not stored, so the child still counted as an effect.
- **Fix:** The re-drive stores the report in the child's record when it adopts that.
- **Test:** `TestAbortedChildCanBeRepeatedWithAnotherMethod`.
