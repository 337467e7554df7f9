# How a replica proves to a backup that it is current

**Problem.** `backup --database` runs in another process, without the network. It waits for two marks of the replica (changes of a file lock). A mark relied on messages that the replica had received, and those
can be arbitrarily old: on a link of 400 kbit/s, backups had 12 to 18 of 60 rows.

**Options.**

| Option | Result |
|---|---|
| Require a recent frame from the leader | Frames that wait in a slow link or a socket buffer are recent on arrival. Not built |
| A ping, whose pong follows all earlier frames | Heartbeats carry only the commit index that the follower has acknowledged, and entries can wait at the leader. A former leader answers too. Not built |
| Raft's `ReadIndex` from the follower | A new message, which earlier releases refuse, so backups would fail during an upgrade. Not built |
| Ask a majority where their logs end, before every mark | A query per replica and second would end quiescence for good. Not built |
| The same, only while a backup waits | Chosen |

**Choice.** The command holds a shared lock on `PATH-backup-lock`, which the node tests before each mark. The first mark that the command sees can predate that lock. The second cannot, so it follows a query that was sent
after the command began. The query is the `kindQuery` of confirmations, with a start of generation 0, which every release answers and none takes for a claim. A leader asks like a follower, so one that was replaced
during a pause is refused too. A sole voter asks nobody.

The command of an earlier release takes no such lock, and gets the earlier marks.
