# A running database keeps serving after its backup was recovered elsewhere (a limit)

**Found by** a model tester, and confirmed on real processes. A single copy ran behind a partition while `recover --force` made its backup the successor on another host.
After the partition had ended, the idle original answered `View` for all 40 s of the trial. It then confirmed six `Update`s in 3 s, until its report to a witness fenced it. The successor lacks those rows.

**Cause.** An instance learns of its retirement only from a peer, and an idle one contacts none.

**Not fixed.** Behind the partition, the original cannot tell this from an outage of its peers, in which it must keep committing. Only a lease from other services would stop it, which G6 excludes. That is an argument, not an attempt.

**Failed attempt.** A prototype of 19 lines made each single copy report to its witnesses every 30 s, even when idle. In one run, the idle original was fenced 26.6 s after the partition had ended;
without it, the original still answered after 70 s and confirmed an `Update`. But the prototype answered `View` until then, and the test, whose `Update` precedes the end of the partition, still failed.
It bounds the time and does not prevent the loss, and every idle single copy would keep sending and dialing. It was not kept.

**Second reading.** The argument holds. The original receives no message in either history, and it never restarts, so no check at a start applies.
The recovery cannot tell a partitioned original from a destroyed one either, which is the case that it exists for.

**Test.** `testdata/bugs/recovery/retired-original-confirms-updates`.

**Since then.** It is [a limit](../../docs/guarantees.md#the-limits-of-recovery), which needs `replicas: 1`. The script asserts that default, and that the recovery of a replicated instance is refused.
- **Outcome:** It is a [limit](../../docs/guarantees.md#the-limit-of-g8). A single copy needs `replicas: 1`, and the script asserts that default.
