# The loss of the primary's host blocked all handlers

**Found by** a model tester.

**Symptom.** After a takeover, no `HandleTx` committed for 152 s.

**Cause.** Transactions had no timeout, held all of `MaxTransactions`, and got no reset. The statement that replaces the cursor had no timeout either, and
lib/pq interrupts no read.

**Fix.** A probe reads the server's start time every 2 s, and a change ends all open operations. An unanswered probe makes further ones take the idle
connections. Each statement of the package has a timeout, and an operation that outlasts its context by 1 s is abandoned.

**Cost.** A goroutine for each operation. With lib/pq, an abandoned one keeps its connection until TCP gives up. A `COMMIT` that takes over 30 s is repeated.

**Test.** `TestHandlerContinuesAfterLossOfHost`, `TestOperationFailsIfItsContextEndsFirst`.
