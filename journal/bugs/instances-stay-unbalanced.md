# Two instances stay on one node while others run none

Open, and not traced. Every instance runs with all its copies.

`testbed sim --scenario failover --seed 100368`, at 32bac2b7, has 3 instances on 5 listed nodes. After overlapping link faults and restarts, one node
still runs two of them 5 minutes after the last fault. It was the only failure in 1,400 seeds.
