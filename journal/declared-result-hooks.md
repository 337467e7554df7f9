# A submitted call stores its hook, from a declaration

**Problem.** A node can `Submit` before it has run `Setup`, and so without knowing its `OnResult` hooks. During a rollout the leader may lack a hook that the submitter has. The call
stored the checksum of the submitter's executable, and waited on disk for up to `IdempotencyKeyRetention` if another one finished it. That lost the hook if a setting enabled it in an
unchanged executable, ran hooks out of order, and let a canary block a drain.

| Option | Result |
|---|---|
| Only the leader decides, in the commit that creates the call | It does so already, which covers a rollback. But a release that adds a `Submit` and its hook [loses results](bugs/b7-rolling-deploy-drops-onresult.md) at every old leader |
| Run `Setup` on a scratch database | It repeats the side effects of `Setup`, and confirms commits that are then deleted |
| Run `Setup` on an inert kernel | It must report `Migrate` as done without running it, fails for a `Setup` that reads or writes, and tells the application that it runs an instance |
| An option of the method | Callers share a declaration, and only some have a hook |
| A mandatory list of all result hooks | Exact, and checked at `Start`. Every program with a hook would stop until it had the list |
| An optional list, and the checksum without one | No program changes, but the default stays wrong, and nothing is deleted |
| **A list of the methods that are both submitted and have a hook** | Chosen |

`Submit` stores `RequiresResultHook` from `NodeConfig.ResultHooks`. It refuses a method whose hook `Setup` has registered and the list omits, at the submitter if that knows the hook, and at
the leader. So the first test of such a call finds the omission. `Start` cannot, since it does not know which methods are submitted. The leader refuses only a new call: an error for a
repeated key would deny a call that exists. A listed method without a hook fails the start, because its calls would wait for ever.

A hook that b445def9 has deferred is decided once, by the registrations of the release that runs the instance when its entry is due, which is within an hour.

**Cost.** A program that submits a method with a hook must add one line. That is common: four harnesses and six scenarios in `testdata/bugs` needed it, and the example application did not. The checksum, the exchange of hook lists, `--abandon-deferred-hooks` and `Kernel.AbandonDeferredHooks` are gone.

**Tests.** `TestOnResultOfSubmitterOutlastsRollingDeploy`, `TestSubmitRefusesUndeclaredResultHook`, `TestResultHooksMustMatchSetup`, `TestDeferredHookOfEarlierReleaseIsDecidedOnce`.
