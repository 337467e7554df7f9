# A cold start needs every copy

## Problem

Voters without a restart proof confirm each other. If both disks of a pair predate the promotion of a third node, they start without that node's commits. Two special cases
covered parts of that: a pair waited for the nodes of the directory or DNS, and voters waited a second for a learner. DNS that omitted the third node passed the first, and a
learner that was down passed the second.

## Options

| Rule, if no voter runs or has a proof | Result |
|---|---|
| Replies with history from `replicas` members | Closes both. But a new learner that answers without a log blocks the start after a power loss (`raft-groups`, seed 247), although it can have no later commit. So does a pair whose hosts restart with a third node in the directory |
| Replies from `replicas` members, with or without history, and from the placed nodes if the group has fewer members | Chosen. A voter without its log is still judged as before |
| A command after every full power loss | It would also catch a rolled-back majority whose third copy had missed the commits. Operators would script it |

A rolled-back majority stays outside the fault model: its disks can equal those of a history without the lost commit.

## Cost

73 lines added and 80 deleted, and no time per commit. With one node of three lost, a reboot of both others at once now needs `force`, a new node or `replicas: 2`, also if
that node has left in order. Reboots one at a time need nothing.
