# The mix and the faults of fleet-10x on 110 nodes, for one machine. Restrict the run to about three cores, which it saturates.
# tracking has more instances than a start asks for objections, and the first faults fall into its shard claims.
duration: 100s
warm_up: 20s
drain_timeout: 240s
failover: true
services:
  - {name: booking, instances: 30}
  - {name: tracking, instances: 40, keyed: true}
  - {name: pricing, instances: 15}
  - {name: trucks, instances: 15, keyed: true}
  - {name: customs, instances: 10, keyed: true}
loads:
  - schedule:
      - {duration: 20s, rate: 0, end_rate: 2500}
      - {duration: 80s, rate: 2500}
    dependencies: 3
    caller_skew: 0.4
    mix:
      keys: 5000000
      key_skew: 0.9
      request_bytes: {median: 256, sigma: 0.6, max: 16384}
      response_bytes: {median: 128, sigma: 0.6, max: 16384}
      long: 0.2
      handler_ms: {median: 30, sigma: 1.5, max: 10000}
      progress: 0.05
      permanent_error: 0.005
      transient_error: 0.002
      rollback: 0.002
      watch: 0.1
      cancel: 0.05
      cancel_timing: {in_transaction: 1, after_commit: 3, near_finish: 5, after_finish: 1}
faults:
  - {kind: outage, targets: [customs], at: 60s, until: 80s}
  - {kind: kill, count: 2, at: 2s, every: 10s, for: 1s}
  - {kind: kill, count: 2, at: 25s, every: 60s, point: after_commit}
  - {kind: pause, count: 2, at: 5s, every: 30s, for: 2s}
  - {kind: power_loss, count: 2, at: 28s, every: 60s, for: 1s}
  - {kind: partition, count: 10, at: 45s, until: 55s}
  - kind: network
    count: 10
    at: 30s
    for: 20s
    messages: {loss: 0.02, duplication: 0.02, reordering: 0.02, jitter: 2ms, capture: 0.01, replay_delay: 30s}
