# A parent answers the refused re-drive of its child with a fallback (open)

- **Found by:** the model tester `sagas`, after an upgrade, and by a maintainer with a failed compensation.
- **Symptom:** The booking is done with the charge of the child's first run and an invoice.
- **Cause:** The handler gets `redrive_refused` as an ordinary error.
- **Test:** `testdata/bugs/remaining/failed-compensation-selects-fallback`.
