# Large forwarded `Submit`s took several times their window at the leader

- **Found by:** the run of D25 under a memory limit.
- **Symptom:** Two followers each made 100 to 500 concurrent `Submit`s of 3 MiB. The leader's peak RSS was 646 to 749 MiB for any count. With 501 each and an
  `RLIMIT_DATA` of 1,024 MiB, which also counts thread stacks, it ran out of memory after an election, with 94 submissions in progress. Another node took over, and all succeeded.
- **Cause:** The [window](concurrent-submits-have-no-limit.md) of 64 MiB stands for the leader's memory, but counted each payload once. The leader also holds the frame and
  copies until the commit, and repetitions have a second window.
- **Fix:** A payload counts four times. With about 100 submissions per follower, the leader's peak is 449 to 491 MiB, also behind a writer that is blocked for 25 s.
  The run with 501 was not repeated, since it needs 9 GiB of disk.
- **Cost and limits:** A node forwards 16 MiB of payloads per window at once instead of 64 MiB. The runs took no longer. Each further node has its own windows. The
  submitting node has no bound: it needed about three times the payloads of its own concurrent callers.
- **Test:** `TestSubmissionWaitsWhileWindowOfItsInstanceIsFull`, which failed without the fix.
