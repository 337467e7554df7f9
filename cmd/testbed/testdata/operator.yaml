duration: 14s
drain_timeout: 60s
services:
  - {name: booking, instances: 2, nodes: 3, keyed: true}
  - {name: trucks, instances: 2, nodes: 3, keyed: true, dns: true, dns_delay: 1s}
loads:
  - rate: 50
    mix: {long: 0.3, handler_ms: {min: 1, max: 50}, watch: 0.5, cancel: 0.1}
faults:
  - {kind: backup, targets: [booking-1], at: 500ms, for: 1s}
  - {kind: replace, targets: [booking], at: 2s, until: 7s}
  - {kind: init, targets: [trucks-1], at: 1s}
  - {kind: add_node, targets: [trucks], count: 3, at: 2s}
  - {kind: remove_node, targets: [trucks], count: 3, at: 2500ms, oldest: true}
