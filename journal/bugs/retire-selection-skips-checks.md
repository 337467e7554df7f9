# `retire` with `--instance`, `--service` or `--address` skipped its checks

**Found by** a model tester who read the code, and confirmed on real processes. Each flag let the command accept an instance that still had a replica.

**Cause.** The checks looked only at the selected instances and services. With `--address`, the command knows no others.

**Fix.** The checks use the whole directory, and the selection only limits the peers that are changed. `--address` allows only `--dry-run`.

**Cost.** Scripts that retire through `--address` need `--directory` and `--instance`. An unselected peer that is silent delays the command by `--timeout`.

**Tests.** `TestRetireRefusesInstanceWithReplica`, `TestRetireNeedsDirectory` and `testdata/bugs/recovery/retire-selection-skips-checks`.
