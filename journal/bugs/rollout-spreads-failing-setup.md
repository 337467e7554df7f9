# `rollout.sh` deployed a failing migration to every pod

- **Found by:** a model tester.
- **Symptom:** All three pods were replaced within 6 s, and none of six instances ran.
- **Cause:** A node was ready once it voted, even if every `Setup` failed on it, as long as older nodes ran its instances. `status` exited with 0 too.
- **Fix:** A process is not ready, and has a problem in `status`, while it has started no instance and one that prefers it runs elsewhere
  (`internal/node/first_start.go`). That covers an error, a panic, a hang and a lower `SchemaVersion`. With fewer instances than pods, some pods never run one,
  so the script and the manual begin with a pod that leads.
- **Cost and limits:** A restarted node is ready only after its first instance has returned, at least 2 s after its first report. A node that is offered no
  instance for 20 s becomes ready unproven, since a slow node would otherwise block the rollout for as long as it is avoided. With 30 s, the reproduction
  `calls/rolling-restart-loses-deadline-clock` timed out, because a move to a node that keeps restarting backs off for 4, 16 and 60 s.
  A migration that fails on only some instances still spreads: no updated pod need ever be offered such an instance before the last old one is gone. A trial leadership for every new
  process was rejected as a new kind of move.
- **Tests:** `TestNodeWhoseSetupNeverSucceedsIsNeverReady`, and `testdata/bugs/membership/rollout-spreads-failing-setup`.
