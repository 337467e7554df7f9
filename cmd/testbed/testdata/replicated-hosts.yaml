duration: 6s
drain_timeout: 20s
services:
  - {name: booking, instances: 3}
  - {name: trucks, instances: 4, keyed: true, failover: true}
loads:
  - rate: 100
    mix: {long: 0.3, handler_ms: {min: 1, max: 50}, permanent_error: 0.1, watch: 0.5, cancel: 0.1}
