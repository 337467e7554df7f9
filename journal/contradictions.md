# Contradictions between the documents

A model tester listed 16 places in which the documents of 0579392 disagreed. The documents now state the second column. "Run" means real processes.

| Subject | What the library does | Evidence |
|---|---|---|
| `OnAbort` | It can run beside a deposed leader's attempt | The reproduction `calls/known-abort-before-attempt-ends` |
| A removed node's disk | It can be deleted after nil from `Shutdown`. The code was fixed to keep this stronger statement | `TestShutdownOfDiscoveredVoterReportsItsDiskAsNeeded` |
| `ShutdownForRestart` | A spare can get copies once the node has stopped voting | Run with four nodes from DNS: 60.3 s after the call, the node had stopped voting and the spare voted |
| The duration of `Shutdown` | It ends after 5 minutes in which none of its replicas has become dispensable | Run: `ErrReplicasNeeded` after 300.2 s with a spare whose disk was full, and after 300.1 s with one whose [snapshot kept restarting](bugs/snapshot-restarts-on-slow-link.md). By `waitForReplicas`, a single copy that advances for over 5 minutes ends the wait too; that was not run |
| A first start | It needs every listed node | Three of four listed nodes ran no instance in 12 s, and all eight ran 5 s after the fourth started |
| Signals in a re-drive | Unconsumed ones are kept too | `TestRedriveKeepsFallbackBranchAndUnconsumedSignal` |
| The steps of a failed run | They are kept, and the timeline shows them | Run: `calls show` listed the step of a failed run, and a re-drive after a leader's crash did not repeat it. `docs/cli.md` still said that the timeline omits them, and was corrected |
| `ErrCorrupt` and `ErrSyncFailed` | A replicated kernel can continue after either | `TestViewOfOpenOutlastsDamagedReplica`. Run with both followers paused for 0.7 s: an `Update` timed out with an error that matched `ErrCommitUnknown` and `ErrSyncFailed`. `Kernel.Err` stayed nil, and that kernel committed the next one |
| Other writers | Their changes through SQLite are adopted | `TestWritesOfOtherProgramAreAdopted` |
| The batch delay | At most 120 ms. The 40 ms are in the changelog of a release, which stays | Run three times with 500 `Update`s 10 ms apart, syncs delayed by 40 ms, and two cores saturated at idle priority. Their functions started after 56 to 66 ms at the median, and at most 127 to 133 ms, which includes scheduling. Waiting for a core can take much longer: an `Update` took 755 ms beside busy processes of equal priority |
| The decoded size | 64 MiB, or 16 times the payload | Run: a request of 0.2 MiB was accepted with 60 MiB decoded, and refused with 68 MiB. One of 8.4 MiB was accepted with 120 MiB, and refused with 144 MiB |
| Two nodes | They are replicated | `TestTwoNodesKeepTwoCopies` |
| Overload | It causes a planned move, but no election | `TestInstanceLeavesBusyHostAndReturns`, `TestOverloadCausesNoElectionAndNoDemotion` |
| A refused request of a short handler | It fails after `RejectionTimeout` | `TestUndecodableRequestFailsAfterRejectionTimeout` |
| Clocks | After one backup is recovered twice without any witness, G4 needs the wall clock. G6 now links that exception | [No other evidence exists](relaxed-checks.md#the-four-checks-that-the-review-left-loose) |
| Three doc comments | Signals count toward a transaction's limit, `Select` restarts the attempt timeout, and `ReplicaStats` defines the best replica | Run: 20 calls with 99,980 signals committed, and with 100,000 got `transaction_too_large`, whose message now names signals. Three times 0.7 s of work passed an attempt timeout of 1 s with a `Select` after each, and failed without. Of two replicas with one `LastTerm`, `force` chose the higher `LastIndex`, and kept every row |
