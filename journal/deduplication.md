# Deduplication and resends

## Problem

A duplicate must be refused however late it comes (G5), without clocks (G6), while 5 million
records a day per instance are deleted.

## Options

| Option | Outcome |
|---|---|
| Keep call ids for a retention period | Fails G5 by construction. |
| One watermark of acknowledged calls per sender | One 30-minute call pins 100,000 later records, or blocks the sender. |
| Dense sequence numbers per channel, and a durable set of received numbers | Chosen. The set is a watermark plus the gaps that reordering leaves, about 45 bytes per peer, and is never deleted. A run can go as soon as its result is acknowledged. |

Density needs late binding: a number is assigned only when a call has a connection and credit, and a
cancel that overtakes its call consumes the same number.

## Probes instead of resends

On TCP a missing answer nearly always means a slow callee, not a lost message. Resending the call
would then double the load on a peer that is already behind. So a timeout sends a `Probe` of a few
bytes, and the payload goes again only after the callee has said that it never arrived. A true loss
costs one more round trip. It also keeps round-trip samples valid, which Karn's rule would discard.

The arrival of a call is not acknowledged by itself. A short call is two messages, and its ack waits
for another frame to the same peer: at first for 2 s, and since the fleet runs for 15 s.

## Only cancel number 1 is sent

Cancels are numbered so that exactly one reports "stopped". Working through the cases showed that
the first always decides: it stops the run, or finds it finished, or finds cancels disabled, which
is never undone. Later numbers are answered from the caller's record.
