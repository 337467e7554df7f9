# A signal from before format 9 loses to a later timeout

- **Found by:** a model tester.
- **Symptom:** The clocks had once stepped forward by 10 minutes under 6209476b. An approval was stored 3 s into a wait of 20 s, and after the upgrade the timeout won.
- **Cause:** `decideSelection` compared the cases on the deadline clock, but signals and children from before format 9 have wall times, and the offset between the two is kept for ever.
- **Fix:** The first commit of format 9 stores the previous offset as `UpgradeOffset`. The cases are compared on the deadline clock minus that offset, which continues the old wall
  times. Comparing wall times only for an old timeout was rejected, because it still misorders an old signal and a new timeout or child.
- **Test:** `TestSelectOrdersSignalAndTimeoutAcrossUpgradeAfterClockStep`, and `testdata/bugs/upgrades/old-signal-loses-to-later-timeout`.
- **Cost:** One optional field in the meta record.
