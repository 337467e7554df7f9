# `init` created a service again beside a paused peer

- **Found by:** a model reviewer, and reproduced by a model tester.
- **Symptom:** With missing volumes and a missing lock, `init` exited with 0 and a new id while the only peer was paused. The empty service confirmed calls.
- **Cause:** `init` approved after 2 s without an answer.
- **Fix:** The network reports that a host has accepted a dial. `init` waits for such a node until its context ends, and names it. A node that has been silent for a second stays so between two dials,
  while a proxy that accepts and closes at once does not count. An unreachable host still counts as absent after 2 s, since a first deployment has such hosts.
- **Cost:** A frozen node among the probed ones blocks the creation of a service.
- **Tests:** `TestInitWaitsForPausedNodeOfAnotherService`, and the case.
