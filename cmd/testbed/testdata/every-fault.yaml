duration: 6s
retention: 1s
measure_growth: true
services:
  - {name: booking, instances: 4, replicas: 1}
  - {name: trucks, instances: 2, keyed: true, concurrency: 8}
loads:
  - {from: [trucks], to: [trucks], hold_open: true}
  - caller_skew: 0.3
    rate: 100
    mix:
      long: 0.4
      handler_ms: {mix: [{weight: 9, min: 1, max: 20}, {weight: 1, constant: 300}]}
      children: 0.2
      progress: 0.3
      panic: 0.02
      permanent_error: 0.05
      deadline: 0.05
      timeout_ms: {constant: 10}
      rollback: 0.05
      resubmit: 0.05
      watch: 0.5
      cancel: 0.2
      cancel_timing: {in_transaction: 1, after_commit: 1, near_finish: 1, after_finish: 1}
faults:
  - {kind: add, targets: [booking-4], at: 1s}
  - {kind: drain, targets: [booking-3], at: 4s}
  - {kind: outage, targets: [trucks], at: 1s, until: 1500ms}
  - {kind: rolling_restart, targets: [trucks], at: 5s, for: 500ms}
  - {kind: kill, targets: [booking-1], at: 500ms, point: after_commit}
  - {kind: power_loss, targets: [booking-2, trucks-1], count: 2, at: 3s}
  - {kind: failed_sync, targets: [trucks-2], at: 3s}
  - {kind: pause, targets: [booking-3], at: 2s, for: 300ms}
  - {kind: full_disk, targets: [booking-1], at: 4s, for: 500ms}
  - {kind: slow_disk, at: 2s, for: 1s, sync_delay: 20ms}
  - {kind: slow_cpu, targets: [booking-3], at: 1500ms, for: 1500ms, share: 0.5}
  - {kind: clock_step, targets: [booking-2], at: 2s, step: -720h}
  - {kind: partition, at: 2s, for: 500ms, direction: inbound}
  - {kind: network, until: 4s, messages: {loss: 0.05, duplication: 0.05, reordering: 0.05, jitter: 2ms, capture: 0.2}}
  - {kind: replay, at: 5500ms}
