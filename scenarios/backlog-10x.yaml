# The backlog scenario with 5 million queued calls. 1 million wait at one sender, which is killed
# and restarted before the service returns.
duration: 230s
services:
  - {name: booking, instances: 100}
  - {name: importer, instances: 1}
  - {name: payments, instances: 15, keyed: true}
  - {name: trucks, instances: 3, keyed: true}
loads:
  - from: [booking]
    to: [payments]
    caller_skew: 1
    unobserved: true
    schedule:
      - {duration: 2s, rate: 0}
      - {duration: 60s, rate: 1350}
    mix: {key_skew: 0.9, keys: 1000000, request_bytes: {constant: 256}, bulk: 1, bulk_size: 50}
  - from: [importer]
    to: [payments]
    unobserved: true
    schedule:
      - {duration: 2s, rate: 0}
      - {duration: 60s, rate: 342}
    mix: {key_skew: 0.9, keys: 1000000, request_bytes: {constant: 256}, bulk: 1, bulk_size: 50}
  - from: [booking]
    to: [payments, trucks]
    caller_skew: 0.5
    rate: 1000
    mix: {key_skew: 0.9, keys: 1000000, request_bytes: {constant: 256}, cancel: 0.05}
faults:
  - {kind: outage, targets: [payments], at: 1s, until: 75s}
  - {kind: kill, targets: [importer], at: 71s, for: 100ms}
