# A service of 15 instances returns to 500,000 calls that are queued at 100 senders of uneven size,
# while fresh calls, cancels and calls to another service continue.
duration: 80s
services:
  - {name: booking, instances: 100}
  - {name: payments, instances: 15, keyed: true}
  - {name: trucks, instances: 3, keyed: true}
loads:
  # The calls of a 10-minute outage, queued in 40 seconds.
  - from: [booking]
    to: [payments]
    caller_skew: 1
    unobserved: true
    schedule:
      - {duration: 2s, rate: 0}
      - {duration: 40s, rate: 260}
    mix: {key_skew: 0.9, keys: 1000000, request_bytes: {constant: 256}, bulk: 1, bulk_size: 50}
  - from: [booking]
    to: [payments, trucks]
    caller_skew: 0.5
    rate: 1000
    mix: {key_skew: 0.9, keys: 1000000, request_bytes: {constant: 256}, cancel: 0.05}
faults:
  - {kind: outage, targets: [payments], at: 1s, until: 45s}
