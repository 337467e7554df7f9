# A step on another goroutine keeps its handler's lock (open)

- **Found by:** a model tester of [final step errors](../final-step-errors.md).
- **Cause:** The step's attempt has ended, so it has no outcome that a later attempt would get too. It blocks, and Go cannot end the handler that waits for it.
- **Why it is open:** Only an end of that goroutine releases the handler, which then continues with an outcome that the next attempt can contradict.

| Option | Outcome |
|---|---|
| `Goexit` on that goroutine | The script passes. But `WaitGroup.Wait` returns, and the handler takes the step for a success. Its work outside steps then has an effect without the step's |
| Return the cause | The script passes. But a fallback outside steps runs, and the next attempt completes the step too: the double charge that blocking prevents |
| Apply the attempt timeout to the step alone, and retry it in place | Not built. It would pass the script, and leave moves, bulk cancels and a timeout just before the step |
| Fail the call at its first step on another goroutine | Not built. It removes the whole kind, but breaks programs that b445def9 documents, during their rolling upgrade |

**Test:** `testdata/bugs/calls/blocked-step-keeps-lock`, which is expected to fail.
