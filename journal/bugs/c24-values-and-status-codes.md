# C24: smaller wrong values and status codes

The model testers `connectors`, `clients`, `embedding`, `interfaces`, `regressions` and `single-copy` observed these, or found them by reading.

| Symptom and cause | Fix | Test |
|---|---|---|
| A query that its owner's release lacks or cannot decode got 404 or 400, and one with too large a response 413. The code alone chose the status | 503, and 500 for the response | `TestQueryThatOnlyItsOwnerRefusesCanBeRepeated`, `TestOversizedQueryResponseDoesNotBlameTheRequest` |
| A time in the year 10000 in UTC was stored, but could not be scanned | Refused | `TestTimeArgumentBeyondYear9999IsRefused` |
| The service's key `http:K` beside a client's `K` was stored under a name that a 0579392 leader does not look for | Until format 7, `Submit` waits and `Call` returns `commit_unknown` | `TestOwnKeyThatAClientHasUsedWaitsForTheUpgrade` |
| `too_many_signals` got 422, the default status | 409 | `TestTooManySignalsIsNoKeyConflict` |
| A repetition that a new field or envelope took just beyond the limit got `payload_too_large`, before its key was looked up | Within 4 KiB of the limit, the instance decides | `TestRepetitionThatANewFieldTakesBeyondTheLimitFindsItsKey` |
| A short array was padded with zeros, `1e-50` became a `float32` of 0, and `null` the zero of any type with `MarshalJSON` | Refused | `TestNoZeroIsDecodedThatWasNotSent` |
| The codec refused 2147483648 for a `float32`, whose shortest text differs | Accepted | The same |
| Zeros that `omitempty` drops used up the 16 probes for unknown members below an `UnmarshalJSON` | They have their own 16 | `TestOmittedZerosDoNotHideAnUnknownMember` |
| Each retry of a query for a moving shard closed the stream to its instance, and so cancelled all other queries | Only a move of the instance closes it | `TestRefusalOfOneKeyKeepsTheStreamOfOtherQueries` |
| `Rollback` of a read-only nested transaction discarded what its function had written meanwhile, since both share one savepoint | It releases the savepoint. `optimize`, its one way to write, is denied | `TestRollbackOfReadOnlyTransactionKeepsTheWritesOfItsFunction` |
| `EXPLAIN BEGIN` began a transaction | It does nothing | `TestExplainBeginsNoTransaction` |
| An HTTP client could not find the re-drive of its call, to cancel it | `redriven_as` | `TestClientCanFollowTheRedriveOfItsCall` |
| HTTP took `"null"` for 0 under the option `string`, and accepted a rounded member below an `UnmarshalJSON` if its digits occurred elsewhere | Refused | `TestQuotedNullIsNoNumber`, `TestSameDigitsElsewhereDoNotHideARoundedNumber` |
| `Submit` logged dropped metadata at debug level | A warning | `testdata/bugs/calls/submit-drops-metadata-without-warning` |
| `t.Skip` in `FindFailure` skipped the outer test | It ends its seed | `TestSkipInFindFailureEndsOnlyItsSeed` |
| `callkerneltest` hardly ever ran a transaction function twice | Every fourth seed rolls batches back | `TestFaultsRepeatATransactionFunctionThatThenCommits` |

These are right as they are, by reading:

- A call that `WithAllowedCallers` forbids is committed and then fails, so it gets 200 with that state, as `docs/http.md` now says.
- A stopped node answers 503 (`TestStoppedNodeAsksForRepetition`). The cause of a kernel's stop reaches no request, which goes to the next leader, so a branch for it was removed.
- A protobuf `oneof` in an HTTP body is refused with 400, not changed.
- The timeout of a short handler uses the real clock in a simulation. Virtual time stands still inside a transaction, so nothing else could end a handler that waits for its context.
- After a change from `AllowOverlap`, a tick is compared with the previous call only, as `docs/schedules.md` says.
- `LostThrough` stays in the future after a recovery under a clock that was ahead. The lost commits may have fired those ticks, and a warning names the next one.

A node with a mistyped `instances` logs an error once it hears another node. Its log belongs to a service with other instances, so the corrected start is
refused with both counts, and works on an empty disk (`TestNodeWithAMistypedInstanceCountReportsItAndRejoinsOnAnEmptyDisk`).

The other observations of `connectors` are part of other fixes: the infinite `double` of C4, `RunAt` in a transaction of C6, the malformed query string of C17, protobuf's
type changes of C15, the shared key name of C1, resent frames and waiting responses of D7, and frozen disks of D5, D18 and [their remainder](submit-at-frozen-leader-ignores-timeout.md). `checkShardIsOwned` lets only one owner answer a query, and
`docs/payloads.md` lists what an `any` and a `json.RawMessage` keep. The memory of [large queries](large-queries-exhaust-memory.md) is part of D25.
