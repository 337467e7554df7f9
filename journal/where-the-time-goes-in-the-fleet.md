# Where the time goes in `fleet`

## Question

One machine cannot hold the main job at full size: 600 instances and 33,500 calls a second need about 100 cores, and separate disks and links. [Four cores](where-the-time-goes.md) say
that commits and wake-ups use the time. Does that hold on 100 one-core hosts, or do a few slow hosts make the tail? And does a fleet that `init` creates start and survive its faults there?
The smallest cluster that answers this is the scenario's own: 100 one-core hosts, for one run without faults, its floor, and one run with faults.
