# Large payloads

## Problem

A raw 4 MiB echo cost about 80 ms of CPU, and a short call beside such echoes took 65 to 106 ms, as long as an echo.

An echo stores three payloads: the request at the caller, and the response on both sides. Each is written to the WAL, read back and
written to the database file. None is rewritten. In Go memory, each direction made seven copies into fresh buffers: the codec, the
message, the frame, the send queue, the received chunks, the joined frame and the codec again.

## Changes, each against the one before

Three alternating runs per cell, in ms, on 8 cores of an idle machine.

| Change | Echo CPU | Echo p50 | Short call p50 |
|---|---|---|---|
| Background checkpoints (b255c9a) | 82, 74, 64 to 93, 95, 94 | 55, 50, 49 to 52, 55, 62 | 70, 59, 51 to 36, 32, 31 |
| No batch delay after large commits (8242744) | 107, 111, 102 to 101, 115, 93 | 63, 74, 68 to 63, 67, 53 | 41, 45, 37 to 23, 23, 20 |
| Four fresh buffers per direction (6831501) | 107, 106, 93 to 83, 84, 80 | 52, 56, 52 to 44, 46, 44 | 20, 18, 17 to 12, 15, 13 |

I had assumed that the short call waited for storage. A log of each step showed that half of its time was the batch delay. Large
commits raised the mean commit time, which stands for contention, and the empty frames that report the progress of a large one counted
as inputs that the delay had gained. Each of the short call's commits then waited the full 8 ms.

## What is left

A large commit holds the writer for 8 to 10 ms, and a short call meets about one. Only payloads outside the database file would avoid
that, and a copy of that file would then no longer be a backup.

Of an echo's CPU, the checkpoint takes 26%, TLS and sockets 20%, the commit 16%, and Go's collector and scavenger 10%. SQLite's WAL
checksum (4%) and its 4 KiB checkpoint writes (16%) have no safe replacement; see background-checkpoints.md.

## Roofline

Each part was timed alone, on 3 shared cores of an AMD EPYC virtual machine with its disk. The writes are priced as parts of synced 4 MiB writes,
and the checksum comes from the profile.

| CPU per echo | 64 KiB, µs | 4 MiB, ms |
|---|---|---|
| 6 file writes, 3 reads | 154 | 9.8 |
| 4 passes of AES-GCM | 77 | 6.9 |
| 2 transfers over loopback | 60 | 7.3 |
| 4 copies that the contract of `Codec` requires | 76 | 4.3 |
| 3 WAL checksums | 56 | 4.4 |
| Sum | 423 | 33 |
| Measured at `3b899fa`, 16 loops | 1,861 | 107 |

Outside the kernel and TLS, a payload is copied 6 times per direction (codec, frame, segment, socket buffer, received frame, codec), and a
seventh time if it arrives in chunks. Storing it takes 4 more (parameter, row, pages, write buffer). That is 24 to 26 copies per echo.

I changed nothing. No avoidable copy has more than 4.2% of the profile: joining the chunks 4.2%, encoding the frame 3.7%, binding the parameter 2.6%
and the segment 2.2%. The largest excess is in file writes and syncs, 25% or three times their roofline, because of the checkpoint's 4 KiB writes.

## With three replicas

An echo of 4 MiB took 245 ms of CPU and 150 ms, and a short call beside such echoes 85 to 190 ms.

**Its 195 log entries are all needed.** They are three payloads of 65 entries: the request at the caller, which must be sent again after a crash, the response at the callee,
likewise, and the response at the caller, which commits with the final state. A short handler's request is not stored. Deleting a payload reads its overflow pages, and writes only
the free list. With a `RetentionBytes` of 64 MiB, so that every payload reused pages, an echo still had 195 entries, and the deletion took 4% of its CPU time.

| Per stored payload | Copies in memory | Checksums | Files | TLS and socket |
|---|---|---|---|---|
| SQLite and the WAL | 4 | 2 | 1 write | |
| Capture | 3 | 2 | 1 read | |
| Compression, Raft and the leader's log | 4 | 1 | 1 write | |
| Sending, to 2 followers | 10 | | | 2 |
| Checkpoint | 3 | 1 | 1 read, 1 write | |
| 2 followers | 8 | 6 | 4 writes | 2 |

At the prices above, an echo's roofline is about 100 ms of CPU: 28 for 16 passes of AES-GCM, 29 for 8 transfers, 26 for 21 writes and 3 reads, 11 for checksums and 4 for the codec.

A timeline of each writer showed where one commit of 38 ms went: 2 in SQLite, 11 in the WAL and the capture, 1.5 in compression, **13 in the proposal**, which encrypted and sent
the commit to both followers under the node's mutex, and 9 in the leader's log, which began only then. The checkpoint took another 4.

| Change | Its own effect, on 8 shared cores |
|---|---|
| A series of full frames goes to the connection's writer goroutine, and a follower does not stop reading to sync one (`f105901`) | The proposal takes 4 ms, and the commit 29 |
| Waiting inputs commit before a large commit's checkpoint, and a large frame starts a batch (`3fbf811`) | A short call meets 0.5 echoes instead of 0.8 |
| A pool for the capture, the log and the assembler, and a read-back in windows (`2ee5ef8`, `c03e565`) | 96 MB are allocated per echo instead of 128 |

What failed:

- **Sending every full frame from the writer goroutine.** A lone echo of 64 KiB then took 12 ms of CPU instead of 10, for the wake-ups. Only the second full frame in a row starts it.
- **A pool of weak pointers alone** allocated more than no pool, 50 MB per echo instead of 37. A collection ran every second or third echo and emptied it, and each buffer then
  doubled its way up. The earlier `sync.Pool` had missed for another reason: no processor can take another's latest value.
- I expected fresh memory to be most of the excess. It was about a tenth. The rest is spread over the 32 copies, none of which has 4% of the profile.

Not built: storing a payload's chunks in several small commits, so that other calls commit in between. A response could be stored that way, but a request is created inside the caller's
transaction, which must commit whole. A short call would still wait for one large commit in three, and the store would need a GC for abandoned chunks.

## Small calls in an open loop

The target is a p99 of 100 ms for small calls beside two 4 MiB calls a second. `testbed bench large-echoes` gave 244, 117 and 107 ms on 32 idle cores.

I expected the copies to be the cause. A timeline of both writers showed an ordering problem first: the slowest small calls took as long as the whole echo. A call that had waited
for the request's commit left right behind that request, so it waited at the callee too, and then behind the response. Two further causes appeared only where large calls overlap:
a queued large frame took the small inputs behind it into its batch, and a sweep deleted up to 64 MiB of payloads in one commit, at 4 ms for each 4 MiB.

| Change, each on top of the previous | Its own effect, on 4 cores of a busy machine, with files in memory |
|---|---|
| None | p99 of 162, 205, 207 ms |
| A large frame leaves after the batch that has waited for its commit (`62a4d24`) | 128, 131, 116 |
| Small inputs overtake a queued large frame (`3829894`) | 158, 112, 120: no gain above the noise. It is kept because its scripted test shows a whole commit saved |
| A segment ends after 3 MiB (`b585c06`) | 137, 137, 82, likewise. The timeline had two commits with 70 ms before their capture, which I attribute to sweeps |
| The follower outside the majority gets a large change after its commit (`30aea51`) | Capture and replication take 16.4 instead of 18.3 ms, and on the disk 21.1 instead of 23.3 |
| The capture reads stored pages in windows (`16af01b`) | 15.8, and on the disk 20.0 |

The last two rows are medians of 66 commits each, whose variants alternated within one run, so the machine's load affected all alike. Both include the first failed change below.

| On 32 idle cores, alternating | p99 before, ms | After |
|---|---|---|
| `large-requests` | 93, 61, 63 | 55, 60, 59 |
| `large-responses` | 108, 72, 83 | 62, 79, 64 |
| `large-echoes`, after: with the timeline compiled in | 244, 117, 107 | 85, 71, 83 |
| `large-echoes`, on a second machine | | 121, 94, 88 |
| `dense`, calls/s | 66,000, 69,100, 70,800 | 63,800, 69,700, 79,100 |

**Only frames that infer no loss overtake.** A probe's reply or a demand that passed a large frame would cause its resend, so such a frame first releases the queued ones.

### Roofline of one large commit

| On the writer, ms | Median | Roofline, at the prices above |
|---|---|---|
| Encoding JSON | 9.5 | 1.1, one copy |
| Rows and pages; the WAL | 2.6; about 3.5 | 1.1; 2.6 |
| Capture | 3.9 | 0, within the WAL's pass |
| Compression and the proposal | 3.3 | 0, within the transfer |
| Transfer, and the syncs of two logs | 11 | 7 |
| Sum | 34 | 12 |

A callee also decodes the request, in 4.7 ms. An echo of raw bytes takes 166 to 170 ms of CPU against its roofline of 100, and took 166 to 197 before. Freed pages are not zeroed, and no
payload is written twice.

### What failed

- **Sending each four entries as soon as Raft has them,** instead of after the whole proposal: 18.3 ms against 18.4.
- **Inserting a large string into the document without `encoding/json`** (`28956f2`, removed by the next commit). 3 MiB of letters took 2.4 ms instead of 5.6, but bytes 4.2 instead of 5.1,
  lines of text the same, and markup longer. The p99 was 116, 95, 94 ms against 99, 111, 99. It would have served mostly the benchmark's own payload.
- **No batch for small work while large frames pause their connection.** In the burst below, 1.1, 3.0, 2.1 s against 1.2, 1.2, 2.0 s.

### What is left

The slowest percent meets two or three large `Update` calls in a row, since a small call commits twice at its caller. The writer learns a function's size only by running it. Leaving a gap
between two would mean rolling one back and encoding it again, which was not built.

With about 100 large calls at once, on the 4 busy cores, the p99 is 270 to 370 ms for requests (230 to 320 before), and 1.2 to 2.5 s for echoes (2.1 to 2.8 before). Responses have no credit in
bytes, so they exceed the 16 MiB of queued frames, and small frames then wait in the paused connection.

## Small calls beside large ones at 8ad5ef7

These are from `testbed bench`, on an AMD EPYC virtual machine.

| Beside two 4 MiB calls a second; `8ad5ef7`, 32 idle cores, `--duration 20s --warmup 2s` | Small calls: p99, ms | Large calls: p50, ms |
|---|---|---|
| `large-requests` | 55; 60; 59 | 63–71 |
| `large-responses` | 62; 79; 64 | 92–101 |
| `large-echoes`, on two machines | 85; 71; 83, and 121; 94; 88 | 133–156 |

A 4 MiB payload holds a writer for 25 to 40 ms. A small call usually waits for at most one, and for two or three when large calls overlap.
