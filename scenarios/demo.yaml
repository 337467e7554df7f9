# Twelve processes of a freight company under skewed load, with kills, pauses and a faulty network.
duration: 20s
retention: 2s
services:
  - {name: booking, instances: 4}
  - {name: trucks, instances: 3, keyed: true}
  - {name: payments, instances: 3, keyed: true}
  - {name: docks, instances: 2, keyed: true}
loads:
  - caller_skew: 0.5
    schedule:
      - {duration: 2s, rate: 100, end_rate: 300}
      - {duration: 10s, rate: 300}
      - {duration: 1s, rate: 700}
      - {duration: 7s, rate: 300}
    mix:
      keys: 10000
      key_skew: 1.1
      request_bytes: {median: 256, sigma: 0.7, max: 8192}
      response_bytes: {median: 128, sigma: 0.7, max: 8192}
      long: 0.3
      handler_ms: {median: 20, sigma: 1.2, max: 2000}
      progress: 0.2
      children: 0.1
      fan_out: 2
      permanent_error: 0.01
      transient_error: 0.01
      rollback: 0.01
      resubmit: 0.01
      watch: 0.3
      cancel: 0.05
      cancel_repeat: 0.1
      cancel_timing: {in_transaction: 1, after_commit: 3, near_finish: 3, after_finish: 1}
faults:
  - {kind: kill, at: 3s, every: 3s, for: 500ms}
  - {kind: kill, at: 7s, point: before_commit}
  - {kind: kill, at: 13s, point: after_commit}
  - {kind: pause, at: 10s, for: 1s}
  - {kind: partition, at: 14s, for: 1s}
  - kind: network
    at: 4s
    until: 10s
    direction: outbound
    messages: {loss: 0.05, duplication: 0.05, reordering: 0.05, reorder_delay: 20ms, delay: 1ms, jitter: 5ms, capture: 0.1}
  - {kind: replay, at: 17s}
