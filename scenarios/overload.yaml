# One callee on a quarter of a core, with 900 senders, gets twice the load that it can take for 30 s, and is
# killed meanwhile. The limit lasts to the end, so that the backlog drains under it.
# The rates suit a core of which a quarter finishes about 2,000 calls a second; scale them with --rate-factor.
duration: 120s
warm_up: 20s
drain_timeout: 20s
services:
  - {name: booking, instances: 900, replicas: 1} # With replicas, the senders would need most of the machine.
  - {name: tracking, instances: 1, keyed: true}
loads:
  - from: [booking]
    to: [tracking]
    schedule:
      - {duration: 20s, rate: 0, end_rate: 400}
      - {duration: 10s, rate: 400}
      - {duration: 30s, rate: 4000}
      - {duration: 60s, rate: 400}
    mix:
      request_bytes: {median: 256, sigma: 0.6, max: 16384}
      response_bytes: {median: 128, sigma: 0.6, max: 16384}
      long: 0.2
      handler_ms: {median: 30, sigma: 1.5, max: 10000}
      progress: 0.05
      cancel: 0.05
      cancel_timing: {in_transaction: 1, after_commit: 3, near_finish: 5, after_finish: 1}
  - from: [tracking]
    to: [booking]
    rate: 50
faults:
  - {kind: slow_cpu, targets: [tracking], share: 0.25, until: 120s}
  - {kind: kill, targets: [tracking], at: 45s, for: 1s}
