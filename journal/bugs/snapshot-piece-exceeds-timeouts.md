# One piece of a snapshot exceeds the timeouts on a very slow link (open)

- **Found by:** lowering the rate after [the fix for 1.4 Mbit/s](snapshot-restarts-on-slow-link.md).
- **Symptom:** At 400 kbit/s, a new node had no copy of 4 MiB after 200 s, 5 snapshots and 16 transfers of leadership. At 50 kbit/s it had none of about 0.7 MB after 150 s, in 3 of 3 runs. The voters kept their copies.
- **Cause, inferred:** A node notices only whole frames, and a piece of 64 KiB needs 1.3 s at 400 kbit/s. The leader logged that link as broken, and handed its instance over. Below about 260 kbit/s a piece also exceeds the 2 s that a snapshot may go without progress.
- **Fix:** Not attempted. Smaller pieces only lower the rate at which it happens. The transport would have to report the bytes of an incomplete frame.
- **Test:** `testdata/bugs/remaining/snapshot-piece-exceeds-timeouts`, which is expected to fail.
