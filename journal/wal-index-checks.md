# Checking SQLite's WAL index

**Problem.** Every page had a checksum, and the file and the WAL each had a table of their latest checksums. But SQLite chooses between the file and a frame by the WAL index, a mapped file with no checksum beyond
its header. After one zeroed block it read the file's version of a page, which passed all those checks. The next commit replicated a value computed from it.

**Options.**

| Option | Result |
|---|---|
| Keep the index on the heap, as the simulator does | Other programs and `backup` could no longer read a leader. Not built |
| Compare each read with `Capture.latestFrames` | It has only the latest committed frame. A reader's snapshot can be older, and the writer's own spilled frames are missing. Not built |
| A table of all frames, each linked to the previous one of its page | Chosen |

**Choice.** `pagefile.FrameTable` records a frame when its header is written. A read takes the salt and the length of its snapshot from SQLite's connection, follows the links to the page's last frame in that
snapshot, and compares checksums. Checking reads alone was not enough, so there are three more checks:

- A lost write of the index's header gives an earlier snapshot that is consistent in itself. So a `View`, and each read of the writer, must include the latest commit.
- A checkpoint takes page numbers and its progress from the index. Each frame that is read must have the indexed page number, and the WAL restarts only once the file has each page's last frame.
- `callkernel sql` and the inspector have their own connections. They fill a table from the WAL's frame headers, with two small reads per new frame.

**Not detected.** A read mark that damage has raised while a `View` is open can let a checkpoint overwrite a page of its snapshot with a later version. Those separate connections also miss a lost write of the header,
and a damaged count of checkpointed frames. After a zeroed header, a `View` fails until the writer has rebuilt the index.

**Cost.** 8 bytes per frame, and up to 4 bytes per page of a leader. Times are the median and the range of 5 alternating runs of 6209476b and this change, on 4 cores of a busy host. No difference exceeds the range.

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkCommitWithHook`, 1 row of 256 bytes | 14.2 µs (12.9 to 15.0) | 13.9 µs (13.5 to 16.5) |
| The same, 256 rows | 631 µs (521 to 660) | 595 µs (520 to 652) |
| The same, 8 rows of 64 KiB | 831 µs (729 to 864) | 833 µs (735 to 891) |
| The same, 1 row of 4 MiB | 11.8 ms (10.5 to 12.1) | 12.0 ms (10.0 to 12.9) |
| A `View` of one row of a leader | 6.8 µs (5.7 to 7.4) | 6.9 µs (5.5 to 7.3) |
| A `View` that scans 64 MiB of a leader | 30.3 ms (27.7 to 32.9) | 30.4 ms (29.6 to 35.2) |
