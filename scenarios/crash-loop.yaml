# For 3 minutes, one random process is killed every 2 to 5 s, and restarts after 1 to 15 s. The kills overlap, so instances lose and
# regain their majority all the time. The handlers are short and never fail, so a call that waits for over a second shows a stall.
duration: 180s
warm_up: 2s
services:
  - {name: payments, instances: 6, nodes: 3, keyed: true}
  - {name: trucks, instances: 10, nodes: 5, keyed: true}
loads:
  - rate: 400
    mix:
      key_skew: 0.9
      request_bytes: {median: 256, sigma: 0.7, max: 8192}
      long: 0.3
      handler_ms: {median: 10, sigma: 0.7, max: 50}
      steps: 0.2
      rollback: 0.01
      resubmit: 0.02
      watch: 0.3
      cancel: 0.05
faults:
  - {kind: kill, at: 2s, every: 2s, every_max: 5s, for: 1s, for_max: 15s}
