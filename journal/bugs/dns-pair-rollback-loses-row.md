# With DNS, two rolled-back disks answered without a confirmed row

- **Found by:** the model tester `pairs`. The [fix for listed nodes](two-rollbacks-ignore-third-replica.md) (454ca2bf) was incomplete.
- **Symptom:** A service grew from two replicas to three. Its first two disks were rolled back to before that, and started while the third node was down but in DNS. `View` lacked a row.
- **Cause:** With DNS, the pair took the nodes to wait for from its record, which was rolled back too.
- **Fix:** It also waits for a DNS answer, until a node has reported its name at each address, and for the reply of each node that has reported.
- **Cost:** After a reboot of both, a group of two at a count above 2 waits while DNS fails or has an unreachable address. `status` names that.
- **Limit:** [DNS may omit the third node](dns-omits-third-replica-after-rollbacks.md).
- **Test:** `TestRolledBackPairWaitsForThirdAddressInDNS` and `testdata/bugs/recovery/dns-pair-rollback-loses-row`. Both failed without the fix.
