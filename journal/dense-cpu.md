# CPU per call in `dense`, after checksums and replicas

## Problem

With one copy, a call cost 84 µs of CPU where 79e4adc took 64, in simultaneous runs. With three it cost half as much again.

## Where it goes

Samples were attributed to the innermost function of this project, in µs per call with one copy:

| | 79e4adc | 47e9a5e |
|---|---|---|
| JSON | 4.1 | 11.4 |
| Go's collector and sweeper, in the background | 2.4 | 4.9 |
| Protocol and engine | 12.9 | 17.0 |
| SQLite and the files | 16.5 | 18.0 |
| Sockets | 3.2 | 3.7 |

A call allocates 4,560 bytes instead of 2,090. Records are no longer recycled (1,600), and `encoding/json` replaced a faster decoder (560).

With three copies, the file layer has 12% of the profile, the transport 11% and replication 10%. All three grow with the entry's bytes, about 1.3 KB per call, of
which 0.9 KB are the benchmark's payloads. The disk received about 11 KB per call, against 4 KB with one copy. On 8 cores of an otherwise idle machine at 51456e3,
three copies made 49,000, 41,000 and 30,000 calls/s on the disk, and 67,000, 68,000 and 53,000 on tmpfs; the host was contended in the third run.

## Changes

The builds ran at the same time on the same cores of an otherwise idle machine, on tmpfs, three times for 7 s. The figures are CPU µs per call.

| Build | One copy | Three copies |
|---|---|---|
| Before | 84.1; 84.9; 72.0 | 149.3; 137.2; 129.4 |
| A reused strict decoder; JSON is encoded again only if a member is unknown, or the type can lose a number or an element | 80.6; 80.0; 67.4 | 142.3; 132.9; 126.7 |
| + reused buffers for the changes and for `Apply`, which also reads no new page | 78.6; 79.3; 67.9 | 139.7; 130.9; 121.9 |
| The same on Go 1.27.3 | 77.8; 78.5; 66.8 | |
| 79e4adc | 61.5; 61.3; 52.0 | |

The first gains 5% and 3%, and the second 2% with three copies. One copy still costs 29% more than at 79e4adc.

## Not done

| Option | Estimated gain | Why not |
|---|---|---|
| A decoder of our own for plain structs, checked by encoding again | about 8% | It is a second JSON implementation, which has produced wrong values before ([JSON](json-codec.md)). |
| No savepoint per function | 5% ([storage speed](storage-speed.md)) | One function's error would run the others again. |
| Recycling records | a third of the allocated bytes | It needs manual lifetimes. |
| Dropping a finished call's request, which is 380 of the 676 bytes kept | no CPU and no written byte | The request shares a pack with the fields that the closed record refers to. |
| Syncing only the header of a leader's WAL | 4 MiB per rotation of the log | That is a few percent of the written bytes. |

## Second round: three copies

The machine was shared, at load averages of 25 to 90, and the runs had 6 cores. Simultaneous runs compare CPU; only alternating ones compare the disk.

| Change | Parent | Change | Method |
|---|---|---|---|
| `6b1fbb8` and `1d0b59b` together, µs | 137; 125; 129 | 121; 108; 113 | simultaneous, tmpfs |
| `1d0b59b`: `WaitAt` builds no request for a local call, µs | 124; 136; 145 | 131; 121; 123 | three builds at once, noisy |
| `6b1fbb8`: [one-pass decoding](json-codec.md), on top of that, µs | 131; 121; 123 | 108; 116; 125 | the same runs |
| Late inputs join a busy writer's batch, µs | 142; 127; 135 | 137; 126; 131 | simultaneous, 3 instances each |
| The same, thousand calls/s | 16.5; 17.2; 16.7 | 17.8; 17.4; 16.9 | |

In the profiles, decoding fell from 6.1 to 2.1% and `WaitForCall` from 9.4 to 5.1%. The measuring pass and the envelope, which I had suspected, do not appear: the
benchmark's payloads are too small for the first and need no second. With one copy on tmpfs, one run made 66,900 calls/s at 82 µs, and 79e4adc 82,800 at 66.

**Late inputs.** A call took 4.6 cycles of its writers, where three commits and two half cycles of waiting are the minimum. The rest were transactions that
follow a result, and arrive just after the next batch has emptied the inbox. I expected 13% and got about 3%. Two further passes over inputs and jobs gave 4 to 5%,
and a yield before each of them 6 to 9% of the CPU. They call `Advance` several times per transaction and restart its byte limit, which flow control has not been tested with.

Variants that were not kept, in two simultaneous pairs on tmpfs, as µs of the parent and of the variant:

| Variant | Pairs | Remark |
|---|---|---|
| No compression of entries | 116, 114; 108, 113 | 1,640 logged bytes per call and copy instead of 1,240 |
| Followers apply after 512 KiB | 125, 128; 121, 122 | A rotation repeats less, so 5 to 9% fewer logged bytes |
| A checkpoint at 4,000 pages | 116, 119; 114, 113 | p99 rose by 4 and 18% |
| A page cache of 4 MiB | 120, 118; 99, 96 | It would cost a service's reads |
| Segments of 8,192 writes | 95, 97; 119, 118 | |

The profile that remains is flat. About two fifths follow the entry's bytes: the WAL, the diff, compression, TLS, three logs and three database files. Raft clones each proposal,
and a follower allocates each frame, which together are a third of the allocated bytes. The writer waits for its majority for over half of each cycle, and the cores
are 70 to 75% busy on the disk against 90% on tmpfs. Moving short-lived records out of the B-trees was not attempted.

### Early writeback, landed and reverted

Every two seconds a rotation syncs all databases, and the log's syncs queue behind their dirty pages. That is the likely cause of the tail on a disk. A script
that called `sync_file_range` on each database every 100 ms took the p99 from 217 and 143 ms to 97 and 90, and raised throughput from 32,000 and 30,800 to 40,600 and 39,400.
Commit `e1937cf` did that from a goroutine after each 512 KiB. Alternating runs, in thousand calls/s and ms at p99:

| Runs | Parent | `e1937cf` |
|---|---|---|
| 5 s | 34.3, 101; 35.9, 109; 34.0, 103; 33.1, 117 | 34.0, 86; 35.4, 80; 34.3, 84; 33.5, 89 |
| 8 s, first series | 31.4, 244; 34.3, 133; 32.8, 143 | 11.2, 532; 16.2, 279; 24.8, 123 |
| Second | 31.2, 154; 30.8, 162 | 33.7, 114; 32.3, 108 |
| Third | 40.7, 94; 34.7, 109; 32.9, 152 | 36.3, 102; 34.3, 88; 12.8, 328 |
| Fourth | 36.8, 107; 32.4, 141; 24.1, 324 | 17.7, 205; 27.0, 131; 16.7, 207 |

I blamed the first series on other users of the disk, and landed the change on the second. That was wrong: in the fourth the device received no more bytes than the
benchmark's own. It got 122 to 146 write requests per logged megabyte instead of 85 to 123, and a sync of the log took 3 to 5 ms instead of 2 to 3. Probably
reused free pages, which are scattered, merge into fewer requests when they are written together, and this disk limits requests. The next things to try are a
writeback at most every few hundred milliseconds, and rotations that do not coincide between nodes. [Both worked](rotation-stalls.md).
