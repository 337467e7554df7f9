# Disks that fail, and databases that come back old, copied or empty, at instances that both call and serve.
duration: 60s
services:
  - {name: booking, instances: 3}
  - {name: trucks, instances: 3, keyed: true}
  - {name: payments, instances: 3, keyed: true}
loads:
  - rate: 300
    caller_skew: 0.3
    mix:
      key_skew: 1.1
      request_bytes: {median: 256, sigma: 0.7, max: 8192}
      long: 0.4
      handler_ms: {median: 100, sigma: 1.2, max: 4000}
      progress: 0.2
      children: 0.1
      permanent_error: 0.01
      delay: 0.05 # A delayed call is not bound yet, so every backup holds unbound calls.
      delay_ms: {min: 200, max: 2000}
      watch: 0.5
      cancel: 0.05
faults:
  - {kind: old_snapshot, targets: [payments-1], at: 8s, snapshot_age: 3s, in_place: true}
  - {kind: old_snapshot, targets: [booking-1], at: 16s, snapshot_age: 3s}
  - {kind: moved_database, targets: [trucks-1], at: 22s}
  - {kind: empty_disk, targets: [trucks-2], at: 28s}
  # This copy starts inside a partition, and advances past its old position before a peer can object.
  - {kind: old_snapshot, targets: [booking-2], at: 36s, snapshot_age: 2s, in_place: true}
  - {kind: partition, targets: [booking-2], at: 36s, for: 6s}
  - {kind: old_snapshot, targets: [payments-2], at: 52s, snapshot_age: 3s}
  - {kind: power_loss, at: 2s, every: 4s, for: 200ms}
  - {kind: failed_sync, at: 3s, every: 10s, for: 200ms}
  - {kind: full_disk, at: 11s, every: 15s, for: 2s}
  - {kind: slow_disk, at: 5s, every: 15s, for: 3s, sync_delay: 100ms}
  # These clones run beside their originals. The first reaches every instance, the second all but its
  # original, and the third only its original.
  - {kind: clone, targets: [booking-3], at: 13s, snapshot_age: 2s, for: 5s}
  - {kind: clone, targets: [payments-3], at: 26s, snapshot_age: 2s, for: 15s, peers: [payments-3]}
  - {kind: clone, targets: [trucks-3], at: 44s, snapshot_age: 2s, for: 10s, peers: [booking, payments, trucks-1, trucks-2]}
