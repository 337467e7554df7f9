# A `WithSameInstanceAs` call has no route once no instance owns its shard (open)

- **Found by:** the model tester `windows`. It is a regression of 498f8612, which stays because [its bug](bug-compensation-writes-to-former-owner.md) lost a compensation silently.
- **Symptom:** A second instance was listed without `shards`. An unsent release then failed with `unknown_service` after `RejectionTimeout`. By reading, a compensation would keep waiting.
- **Cause:** `getRoute` (`internal/protocol/routing.go`) ignores `Options.Instance` for a call that has a shard.
- **Fix:** Not attempted. Without an owner it could use that instance, and bind the call without its shard.
- **Test:** `testdata/bugs/windows/same-instance-call-loses-route`, which is expected to fail.
