# One piece of a snapshot exceeds the timeouts on a very slow link (open)

- **Found by:** lowering the rate after [the fix for 1.4 Mbit/s](snapshot-restarts-on-slow-link.md).
- **Symptom:** At 400 kbit/s, a new node had no copy of 4 MiB after 200 s, 5 snapshots and 16 transfers of leadership. At 50 kbit/s it had none of about 0.7 MB after 150 s, in 3 of 3 runs. The voters kept their copies.
- **Cause, inferred:** A node notices only whole frames, and a piece of 64 KiB needs 1.3 s at 400 kbit/s. The leader logged that link as broken, and handed its instance over. Below about 260 kbit/s a piece also exceeds the 2 s that a snapshot may go without progress.
- **Partial fix:** A snapshot starts with two pieces of one page. Its window doubles in each round trip, and halves when a piece takes 0.5 s longer than the fastest one, so a busy receiver
  does not shrink it. A node that receives a snapshot and runs nothing counts as no broken link. With the script's database, one snapshot took 4 s at 400 kbit/s and 15 s at 200, without a handover (one run each).
- **Remains:** At 100 kbit/s the script still failed. At 50 no snapshot even began in 45 s: the link's queue stayed full of packets of about 150 bytes, and a quarter of all packets was dropped. Those are probably handshakes,
  probes and reports, which nothing paces. The entries that follow a snapshot are not paced either.
- **Bound:** The script's snapshot puts 790 KB on the link, which needs 126 of its 150 s at 50 kbit/s. An idle service of three nodes sends a fourth 3.05 KB/s in 22 packets, which is half of that link.
  So perfect pacing of the snapshot would need 250 s. In one trace the link's queue held 2.6 s from the first seconds on, the node gave up a connection as broken, and had an empty replica only after 40 s.
  Passing needs a third of today's reports and heartbeats on such a link, and so longer timeouts for it.
- **Test:** `testdata/bugs/replication/snapshot-piece-exceeds-timeouts`, which is expected to fail.
