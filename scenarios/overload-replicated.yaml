# The three nodes of a replicated service, each on a quarter of a core, get far more load than they can take for 30 s.
# No node fails, so no instance should move.
duration: 100s
warm_up: 15s
services:
  - {name: booking, instances: 100, replicas: 1}
  - {name: tracking, instances: 3, keyed: true, failover: true}
loads:
  - from: [booking]
    to: [tracking]
    schedule:
      - {duration: 15s, rate: 0, end_rate: 400}
      - {duration: 5s, rate: 400}
      - {duration: 30s, rate: 10000}
      - {duration: 50s, rate: 400}
    mix:
      request_bytes: {median: 256, sigma: 0.6, max: 16384}
      response_bytes: {median: 128, sigma: 0.6, max: 16384}
      long: 0.2
      handler_ms: {median: 30, sigma: 1.5, max: 10000}
      cancel: 0.05
faults:
  - {kind: slow_cpu, targets: [tracking], count: 3, share: 0.25, until: 100s}
