# Nodes lose, roll back, clone and damage their disks under load, and repair them without an operator.
# booking calls Open. The instances of payments and trucks can move, and trucks loses two of its nodes for good,
# which the directory then drops.
duration: 100s
services:
  - {name: booking, instances: 3}
  - {name: payments, instances: 3, keyed: true, failover: true}
  - {name: trucks, instances: 8, nodes: 5, keyed: true}
loads:
  - rate: 600
    caller_skew: 0.3
    mix:
      key_skew: 0.9
      request_bytes: {median: 256, sigma: 0.7, max: 8192}
      long: 0.3
      handler_ms: {median: 30, sigma: 1, max: 2000}
      progress: 0.2
      steps: 0.2
      children: 0.1
      sleep: 0.05
      sleep_ms: {min: 100, max: 4000}
      timer: 0.02
      timer_ms: {min: 100, max: 4000}
      permanent_error: 0.01
      rollback: 0.01
      resubmit: 0.02
      watch: 0.3
      cancel: 0.05
faults:
  - {kind: destroy, targets: [trucks-5], at: 30s}
  - {kind: destroy, targets: [trucks-4], at: 62s}
  # These disks are lost while another replica is down, so their instances wait for it.
  - {kind: pause, targets: [booking-1], at: 76s, for: 4s}
  - {kind: rollback, targets: [booking-2], at: 77s, snapshot_age: 2s}
  - {kind: partition, targets: [payments-1], at: 76s, for: 4s}
  - {kind: destroy, targets: [payments-2], at: 77s, for: 500ms}
  - {kind: partition, targets: [booking-3], at: 88s, for: 4s}
  - {kind: destroy, targets: [booking-1], at: 89s, for: 500ms}
  - {kind: kill, targets: [payments-3], at: 88s, for: 4s}
  - {kind: rollback, targets: [payments-1], at: 89s, snapshot_age: 2s}
  - {kind: pause, targets: [trucks-1], at: 88s, for: 4s}
  - {kind: bit_flip, targets: [trucks-2], at: 89s, for: 500ms}
  # Each service has one of these faults at a time.
  - {kind: destroy, targets: [booking], at: 3s, every: 24s, until: 72s, for: 1s}
  - {kind: rollback, targets: [booking], at: 10s, every: 24s, until: 72s, snapshot_age: 2s}
  - {kind: bit_flip, targets: [booking], at: 15s, every: 24s, until: 72s, for: 200ms}
  - {kind: clone, targets: [booking], at: 21s, every: 24s, until: 72s, snapshot_age: 1s, for: 3s}
  - {kind: rollback, targets: [payments], at: 4s, every: 24s, until: 72s, snapshot_age: 2s}
  - {kind: clone, targets: [payments], at: 9s, every: 24s, until: 72s, snapshot_age: 1s, for: 3s}
  - {kind: destroy, targets: [payments], at: 15s, every: 24s, until: 72s, for: 1s}
  - {kind: bit_flip, targets: [payments], at: 22s, every: 24s, until: 72s}
  - {kind: destroy, targets: [trucks], at: 4s, for: 1s}
  - {kind: bit_flip, targets: [trucks], at: 11s}
  - {kind: rollback, targets: [trucks], at: 17s, every: 37s, until: 60s, snapshot_age: 2s}
  - {kind: clone, targets: [trucks], at: 23s, snapshot_age: 1s, for: 3s}
