# The services of fleet with five times the instances and ten times the load, for 1,000 one-core hosts.
duration: 6m30s
warm_up: 90s # Every instance starts at once, and opens its connections in this time.
failover: true
services:
  - {name: booking, instances: 300}
  - {name: tracking, instances: 225, keyed: true}
  - {name: pricing, instances: 200}
  - {name: trucks, instances: 175, keyed: true}
  - {name: routing, instances: 150}
  - {name: payments, instances: 150, keyed: true}
  - {name: notifications, instances: 125}
  - {name: drivers, instances: 125, keyed: true}
  - {name: documents, instances: 100}
  - {name: docks, instances: 100, keyed: true}
  - {name: quotes, instances: 100}
  - {name: customs, instances: 75, keyed: true}
  - {name: invoices, instances: 75}
  - {name: warehouses, instances: 75, keyed: true}
  - {name: labels, instances: 75}
  - {name: accounts, instances: 75, keyed: true}
  - {name: schedules, instances: 60}
  - {name: trailers, instances: 60, keyed: true}
  - {name: insurance, instances: 60}
  - {name: fuel, instances: 60, keyed: true}
  - {name: tolls, instances: 50}
  - {name: pallets, instances: 50, keyed: true}
  - {name: manifests, instances: 50}
  - {name: carriers, instances: 50, keyed: true}
  - {name: scans, instances: 40}
  - {name: returns, instances: 40, keyed: true}
  - {name: claims, instances: 40}
  - {name: contracts, instances: 40, keyed: true}
  - {name: addresses, instances: 30}
  - {name: permits, instances: 30, keyed: true}
  - {name: weights, instances: 30}
  - {name: taxes, instances: 30, keyed: true}
  - {name: credit, instances: 25}
  - {name: repairs, instances: 25, keyed: true}
  - {name: audits, instances: 25}
  - {name: ratings, instances: 20, keyed: true}
  - {name: currencies, instances: 20}
  - {name: reports, instances: 15, keyed: true}
  - {name: hazmat, instances: 15}
  - {name: archive, instances: 10, keyed: true}
loads:
  - schedule:
      - {duration: 90s, rate: 0, end_rate: 335000}
      - {duration: 5m, rate: 335000}
    dependencies: 4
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
  - {kind: outage, targets: [customs], at: 290s, until: 320s}
  - {kind: kill, count: 5, at: 100s, every: 10s, for: 1s}
  - {kind: kill, count: 5, at: 105s, every: 60s, point: after_commit}
  - {kind: pause, count: 5, at: 115s, every: 30s, for: 2s}
  - {kind: power_loss, count: 5, at: 125s, every: 60s, for: 1s}
  - {kind: partition, count: 150, at: 210s, until: 220s}
  - kind: network
    count: 150
    at: 130s
    every: 100s
    for: 20s
    messages: {loss: 0.02, duplication: 0.02, reordering: 0.02, jitter: 2ms, capture: 0.01, replay_delay: 30s}
