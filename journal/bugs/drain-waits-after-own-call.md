# A drain waited 15 s after a call of the instance to itself

- **Found by:** the tests of calls to every instance. It also happened at de3bb0be.
- **Cause:** A finished run is open until its `Ack`, which waits up to `AckDelay` for another message. The answer to a `DrainNotice` carries a peer's acks, but an instance sends itself no notice.
- **Rule:** A draining instance delays no ack to itself.
- **Test:** `TestDrainDoesNotWaitForDelayedAckOfOwnCall`.
