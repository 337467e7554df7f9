# A callee returns to 200,000 queued calls.
duration: 25s
services:
  - {name: caller, instances: 1}
  - {name: callee, instances: 1, keyed: true}
loads:
  - from: [caller]
    to: [callee]
    unobserved: true
    schedule: [{duration: 2s, rate: 0}, {duration: 5s, rate: 800}]
    mix: {request_bytes: {constant: 256}, bulk: 1, bulk_size: 50}
faults:
  - {kind: outage, targets: [callee], at: 1s, until: 9s}
