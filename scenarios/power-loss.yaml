# A load in which every revision is watched, and no fault: run it on several hosts and cut their power.
duration: 80s
drain_timeout: 20s
services:
  - {name: booking, instances: 4}
  - {name: trucks, instances: 3, keyed: true}
  - {name: payments, instances: 3, keyed: true}
loads:
  - rate: 500
    mix: {key_skew: 1.1, request_bytes: {median: 256, sigma: 0.7, max: 8192}, long: 0.4, handler_ms: {median: 50, sigma: 1.2, max: 2000}, progress: 0.5, children: 0.1, watch: 1, cancel: 0.05}
