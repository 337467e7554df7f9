# D7: resent queries multiplied until none succeeded

**Found by** the model tester `connectors`.

**Symptom.** On a link whose responses took over 0.5 s, each query ran 3.8 times, and the send queue grew without a bound.

**Cause.** A request was resent after a timeout, and the owner had forgotten it once its response was queued.

**Fix.** The requester sends a probe instead, whose answer follows any response on the connection. Only that answer causes a resend. 0579392 refuses the unknown kind, which serves as the same answer.
Large responses wait in order while the connection has 4 MiB queued, and are dropped if abandoned. A query whose response would come too late is refused with `backlog_full`.

**Rejected.** Resending only on a new connection: a `Conn` may lose frames.

**Cost.** A lost frame takes one more round trip.

**Test.** `TestQueryWithDelayedResponseIsNotRepeated`, `TestLargeResponseWaitsForItsConnection`.
