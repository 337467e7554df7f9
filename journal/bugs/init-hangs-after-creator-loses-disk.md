# init times out after a node loses its disk during the creation

Open. No data is at risk, since no instance has run.

`testbed sim --scenario locks` failed in seeds 110644 and 110901 of 2,700, at 32bac2b7. In both, the node that had formed a group was emptied while it
was the only voter and had added its learners. It returned under the same name. Each further `init` timed out, and the group never formed again.

The cause is not traced. The learners probably keep a configuration whose only voter has no data. `init` discards a formation only if a founder has
left the directory or DNS, so nothing removes that configuration. Scripts that emptied the creator at each of the next 48 syncs did not reproduce it.

Emptying all disks of the service removes every trace of the formation, so `init` starts anew.
