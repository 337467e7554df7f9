# The replay of 4,000 children exceeded the attempt timeout

- **Found by:** a model tester, with `replay/long-replay-exceeds-attempt-timeout`.
- **Symptom:** After a failover, each attempt timed out during its replay, and the healthy call failed with `attempt_timeout`.
- **Cause:** Each replayed wait needs the writer, and only a wait that parked the attempt restarted its timeout.
- **Fix:** The timeout restarts after each replayed step, each `Select` and the first wait for each child. That alone left the replay of 4,000 children running after 30 s. So a completed sleep is now replayed without the writer, and one operation reads up to 128 children.
- **Test:** `TestReplayRestartsAttemptTimeout`, which also checks that work after the replay still times out.
