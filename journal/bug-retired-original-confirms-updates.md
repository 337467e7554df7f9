# A running database keeps serving after its backup was recovered elsewhere (open)

**Found by** a model tester, and confirmed on real processes. A single copy ran behind a partition while `recover --force` made its backup the successor on another host.
After the partition had ended, the idle original answered `View` for all 40 s of the trial. It then confirmed six `Update`s in 3 s, until its report to a witness fenced it. The successor lacks those rows.

**Cause.** An instance learns of its retirement only from a peer, and an idle one contacts none.

**Not fixed.** Behind the partition, the original cannot tell this from an outage of its peers, in which it must keep committing. Only a lease from other services would stop it, which G6 excludes. That is an argument, not an attempt.
Periodic handshakes would shorten the time after the partition, at the price of traffic from every idle instance. They were not attempted.

**Second reading.** The argument holds. The original receives no message in either history, and it never restarts, so no check at a start applies.
The recovery cannot tell a partitioned original from a destroyed one either, which is the case that it exists for.

**Test.** `testdata/bugs/remaining/retired-original-confirms-updates`, which is expected to fail.
