# What operators and Kubernetes do, under load. They act only on what the library tells them: the readiness probe, and the result of
# Shutdown. Nothing may be lost or put in doubt, and no instance may need "force" or "recover".
duration: 130s
warm_up: 3s
services:
  - {name: booking, instances: 3, failover: true}
  - {name: payments, instances: 6, nodes: 3, keyed: true}
  - {name: trucks, instances: 6, nodes: 3, keyed: true, dns: true, dns_delay: 10s, filler_bytes: 268435456}
  - {name: labels, instances: 4, nodes: 9, keyed: true, dns: true}
loads:
  - from: [booking]
    to: [payments, trucks, labels]
    rate: 400
    mix: &mix
      key_skew: 0.9
      request_bytes: {median: 256, sigma: 0.7, max: 8192}
      long: 0.3
      handler_ms: {median: 10, sigma: 0.7, max: 50}
      steps: 0.2
      sleep: 0.02
      sleep_ms: {min: 2000, max: 20000}
      timer: 0.02
      timer_ms: {min: 100, max: 4000}
      rollback: 0.01
      resubmit: 0.02
      watch: 0.3
      cancel: 0.05
  # These services also confirm commits to clients of their own.
  - {from: [payments, trucks, labels], to: [booking], rate: 100, mix: *mix}
faults:
  # A listed node dies and its line is removed. Once it has a successor, another disk is lost.
  - {kind: destroy, targets: [payments-3], at: 5s, unlist_after: 3s}
  - {kind: add_node, targets: [payments], at: 25s}
  - {kind: destroy, targets: [payments-1], at: 40s, for: 1s}
  - {kind: replace, targets: [payments], at: 55s, until: 90s}
  - {kind: canary, targets: [payments-2], at: 100s, for: 10s, schema_version: 1}

  # Every node is replaced with an empty one. Then three are added and the old three stop, while DNS still shows only those.
  - {kind: replace, targets: [trucks], at: 5s, until: 40s}
  - {kind: init, targets: [trucks-1], at: 42s}
  - {kind: add_node, targets: [trucks], count: 3, at: 50s}
  - {kind: remove_node, targets: [trucks], count: 3, at: 52s, oldest: true}
  - {kind: add_node, targets: [trucks], count: 3, at: 85s}
  - {kind: remove_node, targets: [trucks], count: 3, at: 110s}

  # All nodes stop. Three return, DNS lists only those, and the operator repeats init. Later, six nodes leave at once.
  - {kind: outage, targets: [labels-1, labels-2, labels-3], at: 20s, for: 2s}
  - {kind: outage, targets: [labels-4, labels-5, labels-6, labels-7, labels-8, labels-9], at: 20s, for: 15s, unlist_after: 1ms}
  - {kind: init, targets: [labels-1], at: 26s}
  - {kind: remove_node, targets: [labels], count: 6, at: 70s}

  # Nodes restart as soon as the last is ready. An instance has to move while another node is being backed up.
  - {kind: rolling_restart, targets: [booking], at: 10s, until: 30s, when_ready: true}
  - {kind: backup, targets: [booking-1], at: 60s, for: 12s}
  - {kind: rolling_restart, targets: [booking-2], at: 62s, for: 1s}
  - {kind: backup, targets: [booking-3], at: 90s, for: 12s}
  - {kind: kill, targets: [booking-3], at: 92s, for: 1s}
  - {kind: rolling_restart, targets: [labels], at: 100s, until: 125s, when_ready: true}
