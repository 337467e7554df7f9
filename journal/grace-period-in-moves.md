# Planned moves wait for running handlers

**Problem.** A handover cancelled long handlers at once, whatever `ShutdownGracePeriod` said. A rolling deploy so repeated their outside work twice: when the node left, and when it returned.

| Option | Result |
|---|---|
| Use the wait of `Shutdown` | It rejects new calls, so a period of 30 s would be an outage of 30 s for each move |
| Keep starting attempts, and wait for those that were running | The later ones are cancelled instead |
| **Start no attempt, serve everything else, and hand over once none runs** | Chosen. New long calls wait for up to the period |

A move that a fault causes does not wait, because the node serves badly: a broken link, a failing replica, a stalled kernel or a confinement.
The timeouts with which a leaving node waits for its demotion now count from the end of the period. They would otherwise pass during a long one.

**Cost.** About 110 lines, and one more input of the writer per handover. With the default period, a move that finds a running handler takes up to 1 s longer.

**Tests.** `internal/testing/sim/grace_period_test.go`.
