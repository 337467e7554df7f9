# The drain ends while timers are set and calls sleep.
duration: 1s
drain_timeout: 1s
services:
  - {name: booking, instances: 1}
  - {name: trucks, instances: 1}
loads:
  - rate: 50
    mix: {long: 1, sleep: 1, sleep_ms: {constant: 600000}, timer: 1, timer_ms: {constant: 600000}}
