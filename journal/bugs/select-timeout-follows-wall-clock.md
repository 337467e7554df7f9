# A failover to a fast clock ends the timeout of a Select

- **Found by:** a model tester.
- **Symptom:** After a failover to a node 3 minutes ahead, `After(2 minutes)` won at once, and the approval after 5 s was refused. `Sleep`, `Timer.Set` and `WithDelay` were early or late in the same way.
- **Cause:** Their ends were stored as wall times, which the next leader compared with its own clock.
- **Fix:** From format 9, each is stored with the offset of the [deadline clock](../deadline-clock.md#delays-and-waits), and converted like a deadline. A `Select` orders signals, children and its timeout on that clock.
- **Test:** `TestDurationsAreKeptThroughFailoversBetweenWrongClocks`, and `testdata/bugs/calls/select-timeout-follows-wall-clock`.
- **Cost:** A few bytes per waiting record. Waits that began before format 9 still follow the wall clock.
