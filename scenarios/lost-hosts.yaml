# A load for six real hosts. In the first two minutes, the processes of each service crash in overlapping turns. The remaining
# ten are for cutting the power of hosts, and for replacing each host with an empty one as soon as the last is ready.
duration: 720s
warm_up: 5s
drain_timeout: 30s
services:
  - {name: booking, instances: 3, failover: true}
  - {name: payments, instances: 6, nodes: 3, keyed: true}
  - {name: trucks, instances: 12, nodes: 6, keyed: true, dns: true}
loads:
  - rate: 600
    mix:
      key_skew: 0.9
      request_bytes: {median: 256, sigma: 0.7, max: 8192}
      long: 0.3
      handler_ms: {median: 10, sigma: 0.7, max: 50}
      steps: 0.2
      sleep: 0.02
      sleep_ms: {min: 2000, max: 20000}
      timer: 0.02
      timer_ms: {min: 100, max: 4000}
      rollback: 0.01
      resubmit: 0.02
      watch: 0.3
      cancel: 0.05
faults:
  - {kind: kill, targets: [booking], at: 10s, until: 120s, every: 2s, every_max: 5s, for: 1s, for_max: 8s}
  - {kind: kill, targets: [payments], at: 10s, until: 120s, every: 2s, every_max: 5s, for: 1s, for_max: 8s}
  - {kind: kill, targets: [trucks], at: 10s, until: 120s, every: 2s, every_max: 5s, for: 1s, for_max: 15s}
