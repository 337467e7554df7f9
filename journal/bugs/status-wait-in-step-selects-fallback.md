# A parent took its fallback after the refused re-drive of a child

- **Found by:** a model tester, with `cancels/status-wait-in-step-selects-fallback`.
- **Symptom:** A parent that followed its child with `WatchStatus` in a `Do`, or with `Method.Wait` and another context, got `redrive_refused` and sent an invoice, although the charge of the child stood.
- **Cause:** Each kind of wait had to notice the refusal and fail the parent. These two did not, and no read of a status could.
- **Fix:** The transaction that ends the child fails the parent (`protocol/refused_children.go`). The checks in the waits remain for a child that was refused in an earlier run, or under an earlier release.
- **Cost:** A parent that never waits for the refused child now fails too.
- **Test:** `TestRefusedChildFailsParentWhateverWaitsForIt`, which also polls the status.
