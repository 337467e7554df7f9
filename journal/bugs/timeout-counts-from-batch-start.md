# Timeouts and delays counted from the start of the batch

**Found by** the model tester `single-copy`.

**Symptom.** After 2 s of work in a transaction function, a timeout or timer of 1.5 s ended at once.

**Cause.** Relative times used the time at which the batch had begun.

**Fix.** A call or timer with a relative time reads the clock.

**Cost.** One reading of the clock.

**Test.** `TestTimeoutCountsFromCallAndNotFromStartOfTransaction`.
