# Transport and wire encoding

## Problem

The engine is one thread, and it sends right after each commit. A blocking send would let one paused
peer stop the instance. At the user's 56 calls a second per instance nothing batches, so each frame
pays its own system calls and wake-ups. An instance can have 1,000 peers, and after an outage all of
them connect at once.

The roofline on this machine (AMD EPYC virtual machine, loopback) is 13 to 15 µs of CPU for one TLS
write and read of 256 bytes, so 26 to 30 µs per round trip, and 15 KiB per idle TLS endpoint.

## Options

gRPC and QUIC were not built. Both pass each message through their own goroutines, and their streams
and flow control would duplicate the protocol's, which has to be durable anyway. UDP would save about
5 µs per frame, beside three syncs of over 100 µs each, and needs its own encryption and congestion
control.

`crypto/tls` cannot resume a partial write, so the usual design is a writer goroutine per
connection. Instead, the `net.Conn` under TLS appends to a pooled buffer, `Send` makes one
non-blocking `write`, and only a remainder starts a goroutine. To measure what that gains alone, I
changed the size test in `Send` so that every frame goes through the writer goroutine.

`go test ./internal/transport -bench RoundTrip`, two cores of a busy machine, alternating, CPU µs per
round trip. The benchmark's own channel hand-off is included.

| Frame | Inline | Writer goroutine |
|---|---|---|
| 300 bytes | 46, 46, 39 | 52, 45, 48 |
| 64 KiB | 435, 447, 378 | 705, 631, 454 |
| 4 MiB (the same code in both, so this is the noise) | 26,100, 32,900, 32,300 | 38,300, 35,900, 27,600 |

I expected inline writes to halve the cost of a small frame. They gain about 10%, which is within the
noise: the sender blocks right after `Send`, so Go runs the writer on the same thread. I kept them
because they save a copy and 5 allocations per frame, and because the engine does not block after a
send but starts its next batch.

## Other decisions

- **Large frames** (over 256 KiB) travel in 64 KiB chunks, between which small frames pass.
  `TCP_NOTSENT_LOWAT` keeps the chunks out of the kernel's buffer, where nothing can overtake them.
- **Handshakes.** One semaphore around the whole handshake would let a few idle sockets lock out every
  peer. There are two limits: a CPU slot that is released during reads, and 256 inbound slots from
  which idle clients are evicted while others wait.
  The CPU slot first went to waiters in order of arrival, which collapsed on saturated hosts (fleet.md).
- **A greeting follows the TLS handshake.** A TLS 1.3 client finishes before the server has checked its
  certificate, so a refused client would otherwise report an open connection and then an unexplained close.
- **Rotation** rereads three small files per handshake or burst of handshakes, so there is no watcher and no timer.
- **Not done:** Go reads once more after each frame, to get `EAGAIN`. Skipping that after a short read
  can miss a FIN that arrived with the data, because the poller is edge-triggered.
- **Encoding** is one symmetric coder, not protobuf: each layout is written once, payloads alias the
  frame, and there is no generated code. A 256-byte call takes 103 ns and no allocation to encode, and
  295 ns and one allocation to decode and validate (`go test ./internal/wire -bench .`).

`go test ./internal/transport -bench ThousandPeers -benchtime 1x`, both ends on one core: 1,000
simultaneous dials connect in 2.5 s at 2.4 ms of CPU each; 28 dials failed and succeeded on a retry.
Idle, a connection holds 31 KiB for both ends, and all 1,000 use 0.001% of a core.
