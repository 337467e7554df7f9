duration: 12s
services:
  - {name: booking, instances: 3}
  - {name: trucks, instances: 4, nodes: 3, keyed: true, dns: true}
loads:
  - rate: 60
    mix: {long: 0.4, handler_ms: {min: 1, max: 50}, children: 0.2, rollback: 0.05, resubmit: 0.05, watch: 0.5, cancel: 0.2}
faults:
  - {kind: add_node, targets: [trucks], at: 500ms}
  - {kind: remove_node, targets: [trucks], at: 11s}
  - {kind: destroy, targets: [booking-1], at: 1s, for: 100ms}
  - {kind: rollback, targets: [booking-1], at: 9s, snapshot_age: 1s}
  - {kind: clone, targets: [booking-2], at: 6s, snapshot_age: 500ms, for: 1s}
  - {kind: kill, targets: [trucks-1], at: 1s, for: 2s}
  - {kind: bit_flip, targets: [trucks-1], at: 5s, for: 100ms}
  - {kind: rolling_restart, targets: [trucks-1, trucks-2, trucks-3], at: 7s, for: 3s, schema_version: 1}
