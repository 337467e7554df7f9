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
