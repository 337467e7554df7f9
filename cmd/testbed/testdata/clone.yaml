duration: 5s
services:
  - {name: booking, instances: 1}
  - {name: trucks, instances: 2, keyed: true}
loads:
  - rate: 60
faults:
  - {kind: clone, targets: [booking], at: 3s, snapshot_age: 3s, for: 2s}
  - {kind: clone, targets: [trucks-1], at: 3s, snapshot_age: 3s, for: 2s, peers: [booking, trucks-2]}
