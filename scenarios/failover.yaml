# 36 kills of nodes under load. Each node stays down for longer than the takeover of its instances.
duration: 75s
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
  - {kind: kill, targets: [booking], at: 3s, every: 6s, for: 3s}
  - {kind: kill, targets: [payments], at: 5s, every: 6s, for: 3s}
  - {kind: kill, targets: [trucks], at: 4s, every: 12s, for: 3s, point: before_commit}
  - {kind: kill, targets: [trucks], at: 10s, every: 12s, for: 3s, point: after_commit}
