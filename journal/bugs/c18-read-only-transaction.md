# C18: a write committed in a read-only transaction

**Found by** the model tester `reports`.

**Symptom.** A `DELETE` in a `ReadOnly` transaction of `Tx.DB` took effect.

**Cause.** `BeginTx` ignored its options.

**Fix.** Such a transaction compiles its statements with the guard of `View`.

**Cost.** None.

**Test.** `TestReadOnlyTransactionDeniesWrites`.
