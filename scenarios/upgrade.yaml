# A fleet of release b445def9 is upgraded node by node under load, with open runs.
# Run it with --old-testbed, the testbed executable of that release.
duration: 50s
services:
  - {name: booking, instances: 4}
  - {name: trucks, instances: 3, keyed: true}
  - {name: payments, instances: 3, keyed: true}
loads:
  - rate: 600
    caller_skew: 0.3
    mix:
      key_skew: 0.9
      request_bytes: {median: 256, sigma: 0.7, max: 8192}
      long: 0.3
      handler_ms: {median: 30, sigma: 1, max: 2000}
      progress: 0.2
      steps: 0.2
      children: 0.1
      sleep: 0.05
      sleep_ms: {min: 100, max: 20000}
      timer: 0.02
      timer_ms: {min: 100, max: 4000}
      permanent_error: 0.01
      rollback: 0.01
      resubmit: 0.02
      watch: 0.3
      cancel: 0.05
faults:
  - {kind: upgrade, at: 5s, until: 35s}
  - {kind: destroy, targets: [booking], at: 44s, for: 500ms}
  - {kind: destroy, targets: [trucks], at: 44s, for: 500ms}
  - {kind: destroy, targets: [payments], at: 44s, for: 500ms}
