# Two rolled-back disks ignore a third replica that DNS omits (open)

- **Found by:** a variation of [`dns-pair-rollback-loses-row`](bug-dns-pair-rollback-loses-row.md), in which DNS drops the third node when it stops.
- **Symptom:** `View` lacks a confirmed row that the third replica has.
- **Cause:** Neither the two disks nor the directory nor DNS names the third node.
- **Fix:** Open, by argument and without an attempt. The two nodes have the same inputs as a pair that reboots before any third node has joined.
  Waiting for some third node proves nothing, since a new one with an empty disk knows no more. Only a `force` after every such reboot would exclude it.
  Replication tolerates the rollback of a minority only.
- **Test:** `testdata/bugs/remaining/dns-omits-third-replica-after-rollbacks`, which is expected to fail.
