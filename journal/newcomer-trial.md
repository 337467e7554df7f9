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
