# Reading `Child.ID` repeated a child that a fallback had replaced

- **Found by:** the model tester `embedding`.
- **Symptom:** A handler logged the id of a child that then lost a `Select`. Its re-drive charged through both.
- **Cause:** `Child.ID` ended the deferral, as part of [an earlier fix](deferred-child-ignores-cancel.md). That cost was first accepted, because a child without a cancel can commit
  in the first run too. But there the failure of the run had stopped it for good.
- **Fix:** Only a use of the id ends the deferral. A cancel keeps the child, and so does a read before the last saved effect. A signal or a later read repeats it.
- **Cost:** Until then, `Child.ID` is that of the cancelled call, also in the request of a new child.
- **Test:** `TestChildIDRepeatsNoChildThatFallbackReplaced` fails without the fix.
