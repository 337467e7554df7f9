# `--instance` beside `--service` selected the whole service

- **Found by:** a model tester.
- **Symptom:** `repair -s payments -i payments.1` deleted the rows of all four instances. `pause`, `cancel`, `redrive` and `purge` selected likewise.
- **Cause:** The two flags formed a union, although the help of each says "use only".
- **Fix:** They intersect, and an instance of another service is refused.
- **Tests:** `TestInstanceFlagNarrowsServiceFlag`, `TestInstanceOutsideSelectedServiceIsRefused`, and `testdata/bugs/cli/instance-flag-does-not-narrow-service`.
