duration: 7s
services:
  - {name: booking, instances: 1}
  - {name: trucks, instances: 2, keyed: true}
loads:
  - rate: 60
faults:
  - {kind: old_snapshot, targets: [booking], at: 3s, snapshot_age: 2500ms, in_place: true}
  - {kind: partition, targets: [booking], at: 3s, for: 3s}
  - {kind: power_loss, targets: [booking], at: 5s}
