# Each of four services has one instance on three nodes, and one kind of slowness: first on its leader, and then on a follower.
# The instance should leave the leader within 10 s and stay away during the fault. It then returns,
# and the follower's fault should move nothing.
duration: 135s
warm_up: 2s
services:
  - {name: booking, instances: 2, replicas: 1}
  - {name: disk, instances: 1, nodes: 3}
  - {name: link, instances: 1, nodes: 3}
  - {name: cpu, instances: 1, nodes: 3}
  - {name: pause, instances: 1, nodes: 3}
loads:
  - from: [booking]
    to: [disk, link, cpu, pause]
    rate: 600
    mix:
      request_bytes: {median: 256, sigma: 0.7, max: 8192}
      long: 0.2
      handler_ms: {median: 30, sigma: 1, max: 2000}
      watch: 0.1
      cancel: 0.05
faults:
  - {kind: slow_disk, targets: [disk-3], at: 5s, for: 40s, sync_delay: 200ms}
  - {kind: slow_link, targets: [link-2], at: 8s, for: 40s, round_trip: 200ms}
  - {kind: slow_cpu, targets: [cpu-1], at: 11s, for: 40s, share: 0.02}
  - {kind: pause, targets: [pause-2], at: 14s, every: 6s, until: 54s, for: 3s}
  - {kind: slow_disk, targets: [disk-2], at: 107s, for: 20s, sync_delay: 500ms}
  - {kind: slow_link, targets: [link-1], at: 109s, for: 20s, round_trip: 200ms}
  - {kind: slow_cpu, targets: [cpu-3], at: 111s, for: 20s, share: 0.02}
  - {kind: pause, targets: [pause-1], at: 113s, every: 6s, until: 131s, for: 3s}
