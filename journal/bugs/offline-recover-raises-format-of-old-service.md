# `recover --database` made a backup unreadable for its service

**Found by** a model tester. The CLI was upgraded before the service, whose node then failed with `unsupported_version`.

**Cause.** A file without a log was opened as a single copy, which gets the latest format.

**Fix.** A recovery without a log keeps the file's format, or raises one below 4 to that. The service raises it when it starts.

**Costs and limits.** An empty file still gets the CLI's format. A recovery in format 6 cannot store what it has reported, so the report of a second loss can list those entries again as new.

**Tests.** `TestOfflineRecoveryKeepsTheFormat`, and `testdata/bugs/upgrades/offline-recover-raises-format-of-old-service`, which was seen failing without the fix.
