# A replicated fleet of release b445def9 is upgraded node by node under load, with open runs. It has nodes that call Open, listed
# nodes that call OpenNode, and nodes from DNS. Run it with --old-testbed, the testbed executable of that release.
duration: 70s
services:
  - {name: booking, instances: 3, failover: true}
  - {name: labels, instances: 3}
  - {name: payments, instances: 6, nodes: 4, keyed: true}
  - {name: trucks, instances: 8, nodes: 4, keyed: true, dns: true}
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
  - {kind: upgrade, targets: [booking], at: 5s, until: 45s}
  - {kind: upgrade, targets: [labels], at: 6s, until: 46s}
  - {kind: upgrade, targets: [payments], at: 7s, until: 47s}
  - {kind: upgrade, targets: [trucks], at: 8s, until: 48s}
  # The services fail over while their nodes run both releases, and survive a lost disk afterwards.
  - {kind: partition, targets: [booking], at: 23s, for: 3s}
  - {kind: partition, targets: [payments], at: 30s, for: 3s}
  - {kind: partition, targets: [trucks], at: 31s, for: 3s}
  - {kind: destroy, targets: [booking], at: 58s, for: 500ms}
  - {kind: destroy, targets: [labels], at: 58s, for: 500ms}
  - {kind: destroy, targets: [payments], at: 58s, for: 500ms}
  - {kind: destroy, targets: [trucks], at: 58s, for: 500ms}
