# 5 million calls on one channel while one call stays open, with late replays after GC and restarts.
# The restarts are in the first fifth, so the same processes are measured in the second and the last.
duration: 255s
retention: 10s
retention_bytes: 16777216 # This limit applies first, so the retained bytes do not depend on the machine's speed.
measure_growth: true
services:
  - {name: booking, instances: 1, nodes: 3}
  - {name: payments, instances: 1, nodes: 3}
loads:
  - {from: [booking], to: [payments], hold_open: true}
  - from: [booking]
    to: [payments]
    rate: 20000
    max_clients: 1000
    mix:
      request_bytes: {constant: 256}
faults:
  # Each side keeps the messages that it captured while the other side restarts.
  - {kind: network, targets: [payments], direction: inbound, at: 2s, until: 10s, messages: {capture: 0.5}}
  - {kind: kill, targets: [booking], count: 3, at: 15s}
  - {kind: replay, targets: [payments], at: 25s}
  - {kind: network, targets: [booking], direction: outbound, at: 26s, until: 34s, messages: {capture: 0.5}}
  - {kind: kill, targets: [payments], count: 3, at: 40s}
  - {kind: replay, targets: [booking], at: 180s}
