# A warning said that "0 peers () must still confirm"

- **Found by:** a [run of 110 nodes](e5-first-claim-waits-for-sibling.md).
- **Cause, by reading:** A new database stays unconfirmed from its last answer until it has saved that. On a busy host, the warning's timer can fire in between.
- **Fix:** The warning needs a missing peer, and the error of that state says that it waits for none.
- **Test:** `TestNewDatabaseWithEveryAnswerBlamesNoPeer`, which failed without the fix. It covers the error, not the timer.
