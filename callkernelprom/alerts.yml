# Example alert rules. Adapt the thresholds to your traffic; test with `promtool test rules testdata/alerts_test.yml`.
groups:
  - name: callkernel
    rules:
      - alert: CallkernelStopped
        expr: callkernel_up == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The kernel has stopped, or a transaction function blocks its writer. Read the service's log.
      - alert: CallkernelNotActive
        expr: callkernel_mode{mode!="active"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The database is {{ $labels.mode }}, so no call runs. Run `callkernel peers`.
      - alert: CallkernelCallsInDoubt
        expr: callkernel_open_calls{phase="in_doubt"} > 0
        labels: {severity: critical}
        annotations:
          summary: Outcomes were lost with a disk. Run `callkernel calls list --state in_doubt`.
      - alert: CallkernelHooksFailing
        expr: callkernel_failing_hooks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Hooks keep failing. Run `callkernel hooks list`.
      - alert: CallkernelRunsRetrying
        expr: callkernel_retrying_runs > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The handler of {{ $labels.method }} keeps failing. Run `callkernel calls list --problem retrying`.
      - alert: CallkernelRunsSuspended
        expr: callkernel_suspended_runs > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Open runs keep failing, or do not fit the deployed code. `callkernel calls list --problem suspended` shows the reason, and the caller's log names a rejected child.
      - alert: CallkernelMethodPaused
        expr: callkernel_paused > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.method }} has been paused for an hour. `callkernel status` shows by whom and why."
      - alert: CallkernelCompensationsFailing
        expr: callkernel_failing_compensations > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A compensation keeps failing. `callkernel calls list --problem compensation` shows its error.
      - alert: CallkernelPeerUnreachable
        expr: callkernel_peers{state="unreachable"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Calls wait for an unreachable peer. Run `callkernel peers`.
      - alert: CallkernelBacklogGrowing
        expr: callkernel_open_calls{phase="backlog"} > 1000 and deriv(callkernel_open_calls{phase="backlog"}[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Calls are created faster than callees accept them. Run `callkernel calls list`.
      - alert: CallkernelFailureRateHigh
        expr: |
          sum without (state) (rate(callkernel_calls_finished_total{state="failed"}[5m]))
            / sum without (state) (rate(callkernel_calls_finished_total[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 10% of the calls fail. Run `callkernel calls list --state failed`.
      - alert: CallkernelWALGrowing
        expr: callkernel_wal_bytes > 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The write-ahead log exceeds 1 GiB. End the long read that blocks checkpoints.
  - name: callkernel-replication
    rules:
      - alert: CallkernelInstanceWithoutLeader
        expr: callkernel_replica_has_leader == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: This node knows no leader of {{ $labels.instance_name }}. `callkernel replicas` says why.
      - alert: CallkernelInstanceNotRunning
        expr: callkernel_replica_is_leader == 1 and callkernel_replica_is_running == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node runs {{ $labels.instance_name }}, so its calls wait. `callkernel status` says why.
      - alert: CallkernelInstanceLacksCopies
        expr: callkernel_instance_copies < callkernel_instance_desired_copies
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance_name }} has only {{ $value }} current copies. Run `callkernel replicas`.'
      - alert: CallkernelSingleCopy
        expr: callkernel_instance_desired_copies == 1
        for: 1h
        labels: {severity: info}
        annotations:
          summary: '{{ $labels.instance_name }} has one copy, which is lost with its disk. Run three nodes, or silence this alert.'
      - alert: CallkernelReplicaLagging
        expr: callkernel_replica_lag_entries > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The replica of {{ $labels.instance_name }} on {{ $labels.replica_node }} lacks {{ $value }} commits.
      - alert: CallkernelFailoversFrequent
        expr: increase(callkernel_node_failovers_total[15m]) > 2 * callkernel_node_replicas
        labels: {severity: warning}
        annotations:
          summary: This node keeps taking instances over from nodes that have failed. Run `callkernel nodes`.
      - alert: CallkernelNodeSlow
        expr: avg_over_time(callkernel_node_is_slow[15m]) > 0.1
        labels: {severity: warning}
        annotations:
          summary: The node's disk, network or CPU is much slower than those of its service. `callkernel status` says which.
      - alert: CallkernelNodeProblem
        expr: callkernel_node_has_problem == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node lacks instances that its service should have. `callkernel nodes` says why.
      - alert: CallkernelArchiveLagging
        expr: callkernel_archive_lag_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The archive lacks the last {{ $value | humanizeDuration }} of {{ $labels.instance_name }}. `callkernel status` says why.
      - alert: CallkernelArchiveGap
        expr: increase(callkernel_archive_gaps_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The archive cannot restore a period of an instance. `callkernel archive` shows which.
