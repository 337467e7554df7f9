# After a drain, the repetition of an accepted webhook was denied

- **Found by:** a model tester.
- **Symptom:** The provider got `unknown_callback` for a settlement that had taken effect.
- **Cause:** The drain counted keys only on owners of shards, but a token names any instance.
- **Fix:** Every drain is incomplete while the key of a callback or signal is stored. That is checked only at the end, since an instance that is not draining
  keeps getting new ones.
- **Tests:** `TestDrainWaitsForKeyOfEndedCallback`, and `testdata/bugs/control/drain-forgets-accepted-callback`.
