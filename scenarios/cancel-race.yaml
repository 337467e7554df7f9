# Every call is cancelled at about the moment its handler ends, while both sides are killed.
duration: 60s
retention: 10s
failover: true
services:
  - {name: booking, instances: 3}
  - {name: trucks, instances: 3, keyed: true}
loads:
  - from: [booking]
    to: [trucks]
    rate: 2000
    mix:
      key_skew: 1.1
      request_bytes: {constant: 256}
      long: 1
      handler_ms: {min: 5, max: 25}
      ignore_context: 0.5
      watch: 0.1
      cancel: 1
      cancel_repeat: 0.02
      cancel_timing: {near_finish: 1}
      cancel_jitter_ms: 2
faults:
  - {kind: kill, targets: [booking], at: 1s, every: 6s}
  - {kind: kill, targets: [trucks], at: 2500ms, every: 6s, point: before_commit}
  - {kind: kill, targets: [booking], at: 4s, every: 6s, point: after_commit}
  - {kind: kill, targets: [trucks], at: 5500ms, every: 6s, point: after_commit}
