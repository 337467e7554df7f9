# Transactions before `Start` commit on an unconfirmed database

**Found by** the model tester `remaining`. A program used `View` and `Update` between `Open` and `Start` on an empty volume.

**Not fixed.** Programs create their tables with the same `Update`, and the kernel cannot tell that from a client's. Letting it wait [deadlocked an ordered start](bug-a6-empty-disks-confirm-updates.md).
