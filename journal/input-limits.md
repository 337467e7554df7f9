# Input that expands

## Problem

Every parser limited the length of its input, and none what that becomes. Eight HTTP bodies of 4 MiB of `[{},{},…]` ended a process with 2 GiB, since each three bytes became a
struct, which was then encoded with all its field names. A Go value nested 3 million deep overflowed the stack in `json.Marshal`, before the check of its depth.

## Options

| Option | Verdict |
|---|---|
| Limit the number of values | One number cannot fit both `[]int8` and a slice of 2 KiB structs |
| Count with `json.Decoder.Token` | Not built. It allocates for each token, and cannot skip a value |
| Estimate from the text and the type, with a scanner that only finds boundaries | Chosen. A payload with too few commas and brackets to reach the limit is not scanned, so small calls pay one multiplication |
| One limit of 64 MiB for Go callers and HTTP | Built first. It keeps what b70e4a4 could reasonably have stored decodable, but each long handler holds its value, so 64 accepted requests could take 4 GiB. HTTP now allows 16 MiB |
| Refuse with 429 once the budget is used | Waiting serves 64 valid bodies of 4 MiB without any refusal, and TCP holds the senders back |

I had assumed that the decoder was the only expansion. The benchmark and a reading of each parser found more:

- The rewriting of former field names copied each level of a document, which took over 90 s for 64 bodies of 90 KB.
- The comparison after an unknown field built both documents as trees of maps. Keeping short values as text was not enough, and still passed 2 GiB. It now parses one level at a time.
- The YAML library reports each pair of duplicate keys, so a file of 25 KB gave 12 million errors.
- A list in a frame was checked against its limit after it had been decoded.
- A follower decompressed its whole backlog at once, and pages of zeros compress by a factor of 1,000.

## Results

`BenchmarkInputLimits`, one process for each case with `GOMAXPROCS=4`, on a machine with a load average of 60, one run each. 64 inputs arrive at once. The peak includes the
senders, and a watchdog killed the process above 2 GiB. No `GOMEMLIMIT` was set, so up to half of a peak is garbage.

| Input | b70e4a4, MiB | Now, MiB | Seconds for all 64 | Outcome |
|---|---|---|---|---|
| HTTP, 4 MiB of empty objects: absent fields; wide structs; maps | Killed | 117; 112; 117 | 3.2; 2.7; 3.6 | 413 |
| HTTP, a field name of 4 MiB | 1,956, and an answer of 4 MiB | 346 | 3.7 | 400, in 398 bytes |
| HTTP, valid, each held by a handler for 3 s: 4 MiB of text | 1,121 | 872 | 11.2 | Done |
| The same, at the limit of 16 MiB decoded; 7,000 levels | Killed | 1,718; 1,103 | 9.9; 6.1 | Done |
| Admin API, 80 MiB of call ids | Killed | 260 | 0.06 | 413 |
| Admin API, a resolution of 5 MiB | 656 | 75 | 4.9, against 1.7 | One at a time |
| JSON payload; protobuf payload of empty elements | Killed | 28; 21 | 1.4; 2.8 | Refused |
| JSON payload with an unknown field of 4 MiB | Killed | 436 | 3.2 | Decoded |
| Go value, 3 million levels | Killed | 147 | 0.1 | Refused |
| Frame with a list of 4 million elements | Killed | 306 | 1.1 | Closed |
| Frame of 64 MiB | 1,631, and killed in a second run | 1,242 | 5.3 | Closed |
| Directory of 15 MiB of empty values; 5,000 duplicate keys | Killed | 553 to 1,289 in two runs; 79 | 0.9; 0.4 | Refused |

A review added these, with one run each at a load average of about 100. It found the first frame of a replication connection, a configuration entry and a protobuf schema
decoded without a bound, and shared map keys and `json.RawMessage` values left out of the size before encoding. Nothing was measured before those fixes.

| Input | MiB | Seconds for all 64 | Outcome |
|---|---|---|---|
| Replication frame of 12 MiB: 4 million entries; the same after the hello; one configuration | 85; 95; 37 | 0.002 | Closed. The peers share one copy of the frame, and the transport is not included |
| Cron expression of 4 MiB; of 1 KiB that selects no date | 24; 17 | 0.005 | Refused |
| Call and cancel id of 4 MiB | 636, from copies of the text | 0.5 | Refused |

## Holders that make no progress

A budget that is held while data arrives can be held by a sender that has stopped. Eight stalled uploads blocked all other large bodies for a minute. Two connections
held both slots for large frames without any limit, if their handler had paused them or their peers sent only small frames.

| Option | Verdict |
|---|---|
| Charge an upload as it arrives | Uploads that stall near their end still fill the budget, and partial ones can deadlock |
| A short fixed timeout, or a high minimum rate | Clients that share a slow link would all fail, although they can finish in turns |
| Take the share back only while another waits | Chosen. An upload is dropped if its last second was too slow to finish in a minute. A frame has 3 s for each chunk |

A paused connection loses its slot and stays open. Behind a stalled writer, memory therefore grows by two frames every 3 s, up to one frame per connection.

## What is left

Each compressed part of a replicated commit is bounded, but not their number in one commit or one piece of a snapshot. A leader of b70e4a4 sends commits of any size unmarked, so
a follower cannot refuse them. Only an authenticated replica can send one, and that can already overwrite every page.
