# An HTTP cancel of a failed call did not stop its existing re-drive

- **Found by:** the model tester `sagas`, from the code.
- **Symptom:** The client cancelled with the id of its failed booking and got 200. The open re-drive then booked.
  The response had `"stopped": false` and `redriven_as`. a2f3810d fails too.
- **Cause:** `serveCancel` cancelled only the given call, which prevents only a re-drive that does not exist yet.
- **Fix:** It cancels each call along `RedrivenAs`, and reads that field after the cancel has committed, so a concurrent re-drive is either refused or found.
  The response still describes the given call. Its status code, `stopped` and `?wait` follow the latest re-drive.
- **Cost:** One commit per re-drive. The cancel of a failed call can now return 202.
- **Limit:** The chain ends at a re-drive whose record has expired, with `"stopped": false`. `Tx.Cancel`, `Node.Cancel` and the CLI cancel only the given id, as documented.
- **Test:** `TestCancelOfFailedCallStopsItsLatestRedrive` and `testdata/bugs/cancels/http-cancel-misses-open-redrive` fail without the fix.
