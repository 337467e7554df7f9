# The 500,000 calls of `backlog` at 1,000 callers, with about 35 on each connection.
# Without the last load, it gives the rate of the drain without fresh calls.
duration: 100s
services:
  - {name: booking, instances: 1000}
  - {name: payments, instances: 15, keyed: true}
  - {name: trucks, instances: 3, keyed: true}
loads:
  - from: [booking]
    to: [payments]
    caller_skew: 1
    unobserved: true
    schedule: [{duration: 2s, rate: 0}, {duration: 40s, rate: 260}]
    mix: {key_skew: 0.9, keys: 1000000, request_bytes: {constant: 256}, bulk: 1, bulk_size: 50}
  - from: [booking]
    to: [payments, trucks]
    caller_skew: 0.5
    rate: 1000
    mix: {key_skew: 0.9, keys: 1000000, request_bytes: {constant: 256}, cancel: 0.05}
faults:
  - {kind: outage, targets: [payments], at: 1s, until: 45s}
