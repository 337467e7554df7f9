# A cancel by filter stopped a refund that `OnResult` had made after a cancel

- **Found by:** the model tester `cancels`, from reading.
- **Symptom:** The second run of one `callkernel cancel FILTER` cancelled the refund that the first had caused. A cancelled call cannot be re-driven.
- **Cause:** The filter skipped only the calls of `OnCompensate` and `OnAbort`.
- **Fix:** It also skips, and counts, the calls that `OnResult` makes for a call with a cancel request. The cancel of a deadline does not count, since a fallback usually follows it.
- **Cost:** One flag in format 7. The kernel cannot tell a refund from a replacement, so that needs its id too.
- **Limit:** The calls of the refund's own handler are not marked, and those of its hook [only if it is not done](filter-cancels-second-refund.md). The first version passed the mark on, which also hid a polling loop.
- **Test:** `TestCancelByFilterSkipsCallFromResultHookOfCancelledCall` fails without the fix.
