# A drain waits 15 s after a call of the instance to itself (open)

- **Found by:** the tests of calls to every instance. It also happens at de3bb0be.
- **Cause:** Not traced. The drain seems to wait for the delayed `Ack`.
