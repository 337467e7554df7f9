# The simulator replayed a call of a lost commit into a later connection

- **Found by:** `testbed sim --scenario lost-disks --seed 31000622`, in which `booking-1` stopped as fenced after 158 s.
- **Trace:** `booking-1` sent a call, and its disk was rolled back at 0.533 s. The frame reached `trucks-2` at 0.547 s, in a session that closed before it had any effect, so no peer knew of the loss.
  The fault layer captured it there and replayed it at 158 s, on a connection of a later epoch. `trucks-2` ran the call, and its status proved to `booking-1` that it had lost commits. That fence was right.
- **Cause:** A defect of the simulator. TLS lets no message into a later connection, so a disk fault discards the captures of that instance. It missed the messages that were still in flight.
- **Fix:** After `ForgetCaptures`, the connections that are open capture nothing more. The random draws are the same, so the seed has the same history up to that replay. The kernel is unchanged.
- **Not done:** The kernel could drop frames of another epoch than that of their session. No real connection carries one, and the replays after a restart, which test G5, would then test nothing.
- **Test:** `TestForgetCapturesCoversMessagesInFlight`, seen failing without the fix. Seeds 31000500 to 31000699 pass.
