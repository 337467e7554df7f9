# A timer kept a moving shard, which rejected the call that would cancel it

- **Found by:** the model tester `moves`. New with 50a2c38c.
- **Symptom:** A hold expired although its confirmation was submitted 15 s earlier.
- **Cause:** A timer delayed the release, but only a bound call counted as a wait.
- **Fix:** Every open call and timer that delays the release counts as a wait, and a cancel counts like a signal in [the rule](sender-with-hook-deadlocks-shard-move.md).
- **Cost:** The old owner keeps accepting calls while a distant timer delays the release. They can set further timers.
- **Tests:** `TestOldOwnerAcceptsEachCallThatCancelsTimerAndLeavesHook` and `testdata/bugs/shards/timer-blocks-call-that-cancels-it`.
