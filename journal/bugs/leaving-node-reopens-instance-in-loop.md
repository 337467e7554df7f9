# A node in `Shutdown` repeated a failing `Setup` in a busy loop

- **Found by:** a model tester.
- **Symptom:** The only voter of an instance ran `Setup` over 100 times a second while it waited for a copy. With a full disk, the same loop stopped the virtual
  time of a simulator seed.
- **Cause:** A leaving node got no backoff, since it should run nothing, but `mustKeepRunning` started the instance again.
- **Fix:** A node that must keep running an instance gets the usual backoff.
- **Tests:** `TestLeavingNodeRepeatsFailedSetupAfterBackoff`, and `testdata/bugs/membership/leaving-node-reopens-instance-in-loop`.
- **Same cause:** `testbed sim --scenario failover --seed 13001372` does not finish on 6209476b, and finishes in about a second with the changes of this commit to
  `internal/node` applied to that release.
