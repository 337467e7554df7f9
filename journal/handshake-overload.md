# Handshakes under lasting overload

## Problem

3,000 instances on 100 one-core hosts made 3.5 million dials for 418,000 connections, and never drained (`fleet.md`). The guess
there was that a server works on handshakes whose clients are about to time out, and that the dial backoff should grow.

I reproduced it on one machine (AMD EPYC virtual machine, loopback, data on tmpfs) by pinning a testbed run's instances after their start:

- **Mesh:** two keyed services of 80 instances call each other 500 times a second from 3 to 33 s, on one core. That needs 6,000 connections.
- **Star:** 400 instances call 12 keyed and 20 unkeyed ones 700 times a second from 3 to 23 s, on two cores. That fills the 256 inbound slots.

## Cause

A temporary log line per failed handshake gave these counts in 150 s of the mesh:

| Count | End | Timed out while |
|---|---|---|
| 33,832 | Server | Waiting for the ClientHello |
| 23,540 | Client | Writing the ClientHello |
| 14,550 | Client | Waiting for the server's first answer |
| 10,529 | Server | Reading after the client's first data |

So the guess named the wrong end first. A client connected, waited 10 s in its own queue for a CPU slot, generated its keys, and
only then found that its deadline had passed. The queue served the earliest deadline, so once it was 10 s long it served expired
handshakes first, and each of them returned as a new dial. No backoff is needed against that. The work is finite, one handshake per
pair, and only grows if it is discarded.

## Changes

Each row adds to the one above. Times run from the start of the scenario until the last call has finished. Failures count both ends.
Other work shared the machine, so times that differ by under 20% are noise. The counts are steadier.

| Mesh | Seconds | Timeouts | All failed handshakes |
|---|---|---|---|
| Before (`7101812`) | over 150; 118; over 150 | 96,966; 39,438; 122,192 | 116,153; 52,209; 138,041 |
| Only waits for the peer count, and an unanswered handshake ends with a reset | 56; 78; 90 | 1,000; 2,648; 4,116 | 4,575; 8,284; 11,881 |
| + a timeout of 60 s instead of 10 s | 71; 74; 78 | 0 | 3,985; 4,275; 4,029 |
| + a dial queues before it connects, and the eviction rule below (`262bb5f`) | 69; 67; 78 | 0 | 2,427; 2,240; 2,387 |

The two runs that I stopped still had 42% and 74% of their calls open. Nearly all failures that remain are simultaneous dials, of which one is
abandoned. My first version of the last row could not abandon a dial that had not connected, which tripled the replaced sessions, from 381 to 1,086.

| Star | Seconds | Dials | Failed handshakes |
|---|---|---|---|
| Before | 76; 112; 135 | 29,282; 44,173; 59,047 | 37,558; 66,002; 88,357 |
| All of the above, with eviction after 500 ms of silence | 52; 61; 63 | 10,398; 10,211; 10,731 | 50; 62; 62 |
| + a client whose ClientHello was answered is evicted only after 10 s | 49; 61; 64 | 10,184; 10,262; 12,762 | 10; 2; 6 |

I expected eviction to be a main cause, and it was a small one. The new rule gives an unauthenticated client no more than it had, since
one that sent a byte every 400 ms could already hold a slot for 10 s.

The timeout of 10 s had two other jobs, which now have their own mechanisms:

- **A dead host.** TCP keepalives run during the handshake. A busy process's host answers them. With the loopback interface of a
  network namespace taken down after the ClientHello, the dial failed after 10.2 s.
- **A paused callee.** After 10 s, calls without a routing key try other instances, while the dial keeps its position in the peer's queue.

The backoff is unchanged. In `backlog` on 8 cores, every sender had made progress after 3.4, 2.7 and 3.3 s before, and after 2.9, 3.3 and 3.5 s
at `92f16f3`. The drain took 20.2, 23.1 and 21.0 s before, and 20.5, 27.9 and 21.5 s after.

I did not build a longer backoff, which delays a peer that returns, or a refusal when the queue is long, which costs the client a ClientHello for each try.

### Limits

- If a host or proxy accepts a connection and stays silent while the instance returns elsewhere under the same host name, the next dial comes
  after 60 s instead of 10 s. A new address in the directory had the same delay until a review; it now abandons the dial.
- A server's queue can exceed 60 s too. With 530 instances on one core, a server with 500 peers gets 0.2% of it. In one run of 150 s, 17,556
  handshakes timed out, and the resets let the servers skip nearly all of them. 2,409 of 14,173 calls finished. The old code finished 636 and then stalled.

## The cost of a connection

`go test ./internal/transport -bench Handshake` took 1.8 ms of CPU for both ends. Of its profile, 25% was the hybrid key exchange,
23% the two signatures and four verifications that mutual TLS needs, and 7% a second verification of both chains at the first poll. The
required cryptography, about 0.45 ms for each end, is the roofline.

| Change | Before | After | Kept |
|---|---|---|---|
| The poll relies on the handshake's verification; µs per connection | 1,799; 1,780; 1,741 | 1,627; 1,710; 1,446 | Yes |
| Handshakes share any read of the TLS files that began after their dial or accept; share of the `ThousandPeers` profile | 5.5%; 4.4%; 3.9% | 0%; 0%; 0.6% | Yes |
| Handshakes read through `rawio`; ms of CPU per restart | 513 | 530 | No |
| A dialer repeats no answered `Hello` while `Open` waits; the same | 513 | 511 | No |

Session tickets were already off, and `crypto/tls` uses one X25519 key for both of its key shares. Ed25519 signs in 23 µs instead of 35, and
verifies in 57 instead of 79. That would save 0.11 ms per connection, but the same certificate serves the status page, and browsers refuse it.
The greeting costs a round trip, and stays because it reports a refused certificate.

**Restarts are no faster.** An instance with 200 callers was killed 32 times per build, and restarted on a core with two busy loops:

| Build | Mean time until `Start`, ms | Mean CPU in the first 3 s, ms |
|---|---|---|
| `7101812` | 1,065 | 526 |
| `262bb5f` | 1,098 | 565 |
| `92f16f3`, with both kept changes | 1,026 | 513 |

Runs of one build differed by up to 25%. The restarted instance spends about 2 ms per peer, half of it in the TLS handshake. Its cryptography alone
would take 0.6 s for 200 peers on a sixth of a core, so cheaper connections are unlikely to end `Open`'s wait early on a busy host.
The time before the instance listens is the part of a restart that can shrink.
