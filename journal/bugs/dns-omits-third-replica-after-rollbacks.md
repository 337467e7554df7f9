# Two rolled-back disks ignore a third replica that DNS omits

- **Found by:** a variation of [`dns-pair-rollback-loses-row`](dns-pair-rollback-loses-row.md), in which DNS drops the third node when it stops.
- **Symptom:** `View` lacks a confirmed row that the third replica has.
- **Cause:** Neither the two disks nor the directory nor DNS names the third node.
- **Failed attempt:** A pair without restart proofs waited while it knew fewer nodes than `replicas`. The script passed. But a pair without any fault, whose `replicas` was raised to 3 during a reboot of both,
  committed nothing in 20 s, against 0.5 s without the change. By its condition, so would a pair whose third node is lost and removed from DNS, as `callkernel force` advises. It was not kept.
- **No fix keeps those starts.** That reboot and the rollback give the two nodes equal disks, directories and DNS answers, so they either wait in both or answer in both.
  Waiting for some third node would not even suffice, since a new one with an empty disk knows no more. Only a `force` after every such reboot would exclude it.
  The rollback has lost a majority of the disks, which is [the limit of G8](../../docs/guarantees.md#the-limit-of-g8).
- **Test:** `testdata/bugs/replication/dns-omits-third-replica-after-rollbacks`.
- **Outcome:** Fixed: [a cold start](../cold-start.md) needs every copy, at the price of that wait.
