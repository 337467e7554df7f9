# 33 nodes fall silent under load, and keep their connections open: pauses, partitions, stalled disks, and leaders that only
# their followers reach. Each fault lasts longer than the takeover.
duration: 96s
warm_up: 2s
services:
  - {name: booking, instances: 3, failover: true}
  - {name: payments, instances: 6, nodes: 3, keyed: true}
  - {name: trucks, instances: 10, nodes: 5, keyed: true}
loads:
  - from: [booking]
    to: [payments, trucks]
    rate: 1000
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
  - {kind: pause, targets: [booking], at: 3s, every: 24s, for: 4s}
  - {kind: partition, targets: [booking], at: 11s, every: 24s, for: 4s}
  - {kind: slow_disk, targets: [booking], at: 19s, every: 24s, until: 90s, for: 4s, sync_delay: 1m}
  - {kind: pause, targets: [payments], at: 5s, every: 32s, for: 4s}
  - {kind: partition, targets: [payments], at: 13s, every: 32s, for: 4s}
  - {kind: slow_disk, targets: [payments], at: 21s, every: 32s, for: 4s, sync_delay: 1m}
  - {kind: partition, targets: [payments], peers: [booking, trucks], at: 29s, every: 32s, until: 90s, for: 4s}
  - {kind: pause, targets: [trucks], at: 7s, every: 32s, for: 4s}
  - {kind: partition, targets: [trucks], at: 15s, every: 32s, for: 4s}
  - {kind: slow_disk, targets: [trucks], at: 23s, every: 32s, for: 4s, sync_delay: 1m}
  - {kind: partition, targets: [trucks], peers: [booking, payments], at: 31s, every: 32s, until: 90s, for: 4s}
