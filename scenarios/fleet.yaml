# 600 instances of 40 services at 2 million calls a minute, for 100 one-core hosts.
# On one machine, lower the load: testbed run fleet --rate-factor 0.05
duration: 5m30s
warm_up: 30s # Every instance starts at once, and opens its connections in this time.
failover: true
services:
  - {name: booking, instances: 60}
  - {name: tracking, instances: 45, keyed: true}
  - {name: pricing, instances: 40}
  - {name: trucks, instances: 35, keyed: true}
  - {name: routing, instances: 30}
  - {name: payments, instances: 30, keyed: true}
  - {name: notifications, instances: 25}
  - {name: drivers, instances: 25, keyed: true}
  - {name: documents, instances: 20}
  - {name: docks, instances: 20, keyed: true}
  - {name: quotes, instances: 20}
  - {name: customs, instances: 15, keyed: true}
  - {name: invoices, instances: 15}
  - {name: warehouses, instances: 15, keyed: true}
  - {name: labels, instances: 15}
  - {name: accounts, instances: 15, keyed: true}
  - {name: schedules, instances: 12}
  - {name: trailers, instances: 12, keyed: true}
  - {name: insurance, instances: 12}
  - {name: fuel, instances: 12, keyed: true}
  - {name: tolls, instances: 10}
  - {name: pallets, instances: 10, keyed: true}
  - {name: manifests, instances: 10}
  - {name: carriers, instances: 10, keyed: true}
  - {name: scans, instances: 8}
  - {name: returns, instances: 8, keyed: true}
  - {name: claims, instances: 8}
  - {name: contracts, instances: 8, keyed: true}
  - {name: addresses, instances: 6}
  - {name: permits, instances: 6, keyed: true}
  - {name: weights, instances: 6}
  - {name: taxes, instances: 6, keyed: true}
  - {name: credit, instances: 5}
  - {name: repairs, instances: 5, keyed: true}
  - {name: audits, instances: 5}
  - {name: ratings, instances: 4, keyed: true}
  - {name: currencies, instances: 4}
  - {name: reports, instances: 3, keyed: true}
  - {name: hazmat, instances: 3}
  - {name: archive, instances: 2, keyed: true}
loads:
  - schedule:
      - {duration: 30s, rate: 0, end_rate: 33500}
      - {duration: 5m, rate: 33500}
    dependencies: 4
    caller_skew: 0.4
    mix:
      keys: 1000000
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
  - {kind: outage, targets: [customs], at: 230s, until: 260s}
  - {kind: kill, count: 1, at: 40s, every: 10s, for: 1s}
  - {kind: kill, count: 1, at: 45s, every: 60s, point: after_commit}
  - {kind: pause, count: 1, at: 55s, every: 30s, for: 2s}
  - {kind: power_loss, count: 1, at: 65s, every: 60s, for: 1s}
  - {kind: partition, count: 30, at: 150s, until: 160s}
  - kind: network
    count: 30
    at: 70s
    every: 100s
    for: 20s
    messages: {loss: 0.02, duplication: 0.02, reordering: 0.02, jitter: 2ms, capture: 0.01, replay_delay: 30s}
