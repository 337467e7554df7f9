# Every node restarts in turn, twice, under load. The second build migrates each instance that it runs, and a node that
# finds a newer schema than its own fails the run. The handlers are short and never fail, so all delay is the deploy's.
duration: 50s
warm_up: 3s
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
      handler_ms: {median: 10, sigma: 0.7, max: 50}
      progress: 0.2
      watch: 0.3
      cancel: 0.05
faults:
  - {kind: rolling_restart, targets: [booking], at: 5s, until: 23s}
  - {kind: rolling_restart, targets: [payments], at: 6s, until: 24s}
  - {kind: rolling_restart, targets: [trucks], at: 4s, until: 24s}
  - {kind: rolling_restart, targets: [booking], at: 27s, until: 45s, schema_version: 1}
  - {kind: rolling_restart, targets: [payments], at: 28s, until: 46s, schema_version: 1}
  - {kind: rolling_restart, targets: [trucks], at: 26s, until: 46s, schema_version: 1}
