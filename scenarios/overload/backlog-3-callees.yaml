# The 500,000 calls of `backlog` for 3 callees, whose own writers limit the drain.
# Without the last load, it gives the rate of the drain without fresh calls.
duration: 60s
services:
  - {name: booking, instances: 100}
  - {name: payments, instances: 3, keyed: true}
  - {name: trucks, instances: 3, keyed: true}
loads:
  - from: [booking]
    to: [payments]
    caller_skew: 1
    unobserved: true
    schedule: [{duration: 2s, rate: 0}, {duration: 16s, rate: 650}]
    mix: {key_skew: 0.9, keys: 1000000, request_bytes: {constant: 256}, bulk: 1, bulk_size: 50}
  - from: [booking]
    to: [payments, trucks]
    caller_skew: 0.5
    rate: 1000
    mix: {key_skew: 0.9, keys: 1000000, request_bytes: {constant: 256}, cancel: 0.05}
faults:
  - {kind: outage, targets: [payments], at: 1s, until: 20s}
