# Contradictions between the documents

A model tester listed 16 places in which the documents of 0579392 disagreed. The documents now state the second column.

| Subject | What the library does | Evidence |
|---|---|---|
| `OnAbort` | It can run beside a deposed leader's attempt | The reproduction `history/known-abort-before-attempt-ends` |
| A removed node's disk | It can be deleted after nil from `Shutdown`. The code was fixed to keep this stronger statement | `TestShutdownOfDiscoveredVoterReportsItsDiskAsNeeded` |
| `ShutdownForRestart` | A spare can get copies once the node has stopped voting | Not run; the table of `docs/replication.md` |
| The duration of `Shutdown` | 5 minutes without progress | Read in `waitForReplicas` |
| A first start | It needs every listed node | Three of four listed nodes ran no instance in 12 s, and all eight ran 5 s after the fourth started |
| Signals in a re-drive | Unconsumed ones are kept too | `TestRedriveKeepsFallbackBranchAndUnconsumedSignal` |
| The steps of a failed run | They are kept, but the timeline omits them | Read in `closeRun` and `readSteps` |
| `ErrCorrupt` and `ErrSyncFailed` | A replicated kernel can continue after either | `TestViewOfOpenOutlastsDamagedReplica`; read for `ErrCommitUnknown` |
| Other writers | Their changes through SQLite are adopted | `TestWritesOfOtherProgramAreAdopted` |
| The batch delay | At most 120 ms. The 40 ms are in the changelog of a release, which stays | Read in `MaxBatchDelay` |
| The decoded size | 64 MiB, or 16 times the payload | Read in `CheckDecodedSize` |
| Two nodes | They are replicated | `TestTwoNodesKeepTwoCopies` |
| Overload | It causes a planned move, but no election | `TestInstanceLeavesBusyHostAndReturns`, `TestOverloadCausesNoElectionAndNoDemotion` |
| A refused request of a short handler | It fails after `RejectionTimeout` | `TestUndecodableRequestFailsAfterRejectionTimeout` |
| Clocks | After one backup is recovered twice without any witness, G4 needs the wall clock. G6 now links that exception | [No other evidence exists](relaxed-checks.md#the-four-checks-that-the-review-left-loose) |
| Three doc comments | Signals count toward a transaction's limit, `Select` restarts the attempt timeout, and `ReplicaStats` defines the best replica | Read |
