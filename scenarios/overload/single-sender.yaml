# One sender offers a callee on a tenth of a core 1.5 times its capacity for 20 s, and the callee is killed meanwhile.
# The rates suit a capacity of 2,000 calls a second. --rate-factor 2 and 6.67 give 3 and 10 times that.
duration: 40s
warm_up: 3s
drain_timeout: 20s
services:
  - {name: booking, instances: 1}
  - {name: tracking, instances: 1, keyed: true}
loads:
  - from: [booking]
    to: [tracking]
    unobserved: true
    schedule: [{duration: 5s, rate: 150}, {duration: 20s, rate: 3000}, {duration: 15s, rate: 150}]
    mix: {request_bytes: {constant: 256}}
faults:
  - {kind: slow_cpu, targets: [tracking], share: 0.1, until: 40s}
  - {kind: kill, targets: [tracking], at: 15s, for: 1s}
