# Adding a call option from the architecture page

## Problem

Can someone who has never seen the code make a change that crosses every layer, from [the architecture page](../docs/architecture.md#add-a-call-option) alone?

## Method

A model tester read that page and no other, and added `WithNote(text)`: stored with the call, forwarded by `Submit`, and shown in `Run.Info`. Two tests covered a
`Submit` at a follower, and restarts of the caller and the callee. The option was then reverted. It was one trial.

## Result

Both tests passed about 4 minutes after the start, with 49 added lines in 13 files. The product code compiled and worked at the first attempt, and every name on the page existed.
The tester left out the purge, the inspector, HTTP and the option's documentation.

| Finding | Cost | Change |
|---|---|---|
| `precedence_test.go` was the example for a forwarded `Submit`, and has none | Two searches, and then a test that waited for its 90 s timeout: the tester combined `handleLong` of that file with the service of `forwarding_test.go`, which lacks the table that `handleLong` writes | The page names both files |
| Two tests that list the fields of `CallRequest` failed, and the page named neither | Seconds. Their messages were clear | The page names them |
| `git grep -i precedence` gave 129 lines of product code, many about scheduling | Seconds | `git grep -w Precedence` |
| `c.Options` is nil for a plain call. A field that is only added to the literal in `draft.go` is lost when it is the only option | None, since the tester copied `setPrecedence` | Step 2 says so |
| `buildCallTerms` is in `run_deadlines.go`, and the root's `CallInfo` in `interceptor.go` | One search | The page names the files |
| Nothing mentioned `CallTerms.validateFields`, inheritance by children, or the purge of the run's copy | The trial's callee accepted a note of any size | Steps 5 to 7 |
| `store/layout.go` said that any change needs a new format and a migration, which contradicted step 4 | None | The comment has the rule for flags |
| The comments of `CallRequest.CodeFields` and `codeOptions` did not say that the outbox uses the former, or that old rows must still decode | None | Both comments |

## The shortened manual

The manual was cut from 81,700 to 33,000 words without a list of what had moved. The same tester then read each page and the changelog of `a53895c3` beside its successor,
the public Go documentation and the help texts, and searched the internal comments and the journal for about 90 further facts.

The formats, benchmark methods and measured figures that it searched for had moved. What was lost were mostly single sentences: remedies (a rollback that suspends runs, a new address of a replaced node),
limits (the size of a label, peers that no recovery report covers), reasons, and the Kubernetes settings of a program that calls `Open`. They are back in the manual, the doc comments or the help texts.
The timeouts and window sizes of the protocol and of replication were only sampled. They remain as commented constants, not as prose.

The commands of [backups](../docs/backups.md) ran on three nodes with two instances, against a directory and against SeaweedFS, and every row count was as expected.
The page had promised that each command can be repeated, but a finished `backup` or `restore` refuses its own output. That run had no second service, so the reports were empty.
