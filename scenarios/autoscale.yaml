# A keyed service with rows and open runs goes from 3 nodes to 12 and back, under load and kills. Its nodes find each other
# through a DNS server that the run starts.
duration: 110s
warm_up: 3s
services:
  - {name: booking, instances: 3, failover: true}
  - {name: trucks, instances: 24, nodes: 3, keyed: true, dns: true}
loads:
  - from: [booking]
    to: [trucks]
    rate: 1000
    mix:
      key_skew: 0.9
      request_bytes: {median: 256, sigma: 0.7, max: 8192}
      long: 0.3
      handler_ms: {median: 20, sigma: 0.7, max: 200}
      steps: 0.2
      watch: 0.3
      cancel: 0.05
  # These runs stay open across several moves.
  - from: [booking]
    to: [trucks]
    rate: 20
    mix: {long: 1, steps: 1, sleep: 1, sleep_ms: {min: 2000, max: 20000}}
faults:
  - {kind: add_node, targets: [trucks], count: 3, at: 5s, every: 8s, until: 25s}
  - {kind: remove_node, targets: [trucks], at: 50s, every: 5s, until: 95s}
  - {kind: kill, targets: [trucks], at: 8s, every: 9s, until: 36s, for: 1s}
  - {kind: kill, targets: [trucks], at: 57s, every: 10s, until: 90s, for: 1s}
