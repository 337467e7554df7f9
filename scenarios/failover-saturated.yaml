# Three nodes, each on a tenth of a core, get more load than they can take throughout, and are killed in turn.
# max_clients bounds the calls that wait for them, so that a failover does not include the drain of a backlog.
duration: 100s
warm_up: 15s
services:
  - {name: booking, instances: 100, replicas: 1}
  - {name: tracking, instances: 3, keyed: true, failover: true}
loads:
  - from: [booking]
    to: [tracking]
    max_clients: 20
    schedule:
      - {duration: 15s, rate: 0, end_rate: 200}
      - {duration: 85s, rate: 3000}
    mix:
      request_bytes: {median: 256, sigma: 0.6, max: 16384}
      response_bytes: {median: 128, sigma: 0.6, max: 16384}
      long: 0.2
      handler_ms: {median: 30, sigma: 1, max: 2000}
      cancel: 0.05
faults:
  - {kind: slow_cpu, targets: [tracking], count: 3, share: 0.1, until: 100s}
  - {kind: kill, targets: [tracking-1], at: 25s, for: 10s}
  - {kind: kill, targets: [tracking-2], at: 50s, for: 10s}
  - {kind: kill, targets: [tracking-3], at: 75s, for: 10s}
