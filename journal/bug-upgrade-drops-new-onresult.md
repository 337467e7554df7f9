# The deploy that upgrades from 0579392 drops a new `OnResult` hook (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A hook that is added in that deploy does not run for the calls that an old node finishes.
- **Cause:** 0579392 decides by its own registrations alone, and stores no field of a forwarded call that could change that.
- **Why no fix is possible** (an argument, not an attempt): A new node would have to know whether the old executable has the hook. No message of
  0579392 says so, and it leaves the same record whether it ran the hook or had none. Running the hook later would repeat it for every service that has
  it in both releases. Holding each such `Submit` until the upgrade ends would stop those services for their whole rollout.
- **Test:** `testdata/bugs/remaining/upgrade-drops-new-onresult`, which is expected to fail.
