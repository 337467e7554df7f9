# `fleet` on real hosts, under faults and with a lost zone

It continues [the profile of `fleet`](where-the-time-goes-in-the-fleet.md), which has the method.

## First question

On 100 one-core hosts, a call cost 1.9 ms, half of it for packets and wake-ups, and the slowest hosts fell a minute behind. A model on six local cores can count commits and packets,
but it has neither the tunnel, nor stolen time, nor hosts whose speeds differ by a factor of two. Do longer intervals between the commits of a saturated host give those hosts headroom,
and do the new rules for moves stop the moves that fed on each other? The smallest cluster that answers this is the scenario's own, 100 one-core hosts: one run without faults for the old
and the new code, and one with faults.
