# A node that holds a replica of 5 GB is destroyed and rebuilt under load. It needs about 20 GB of disk space.
# The node runs an instance of its own too, whose calls wait until it is restored.
duration: 180s
warm_up: 10s
drain_timeout: 10m
services:
  - {name: booking, instances: 3}
  - {name: trucks, instances: 3, keyed: true, filler_bytes: 5000000000}
loads:
  - from: [booking]
    to: [trucks]
    rate: 2000
    mix: {key_skew: 0.9, request_bytes: {constant: 256}, cancel: 0.05}
faults:
  - {kind: destroy, targets: [trucks-2], at: 30s, for: 1s}
