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
      - alert: CallkernelRunsSuspended
        expr: callkernel_suspended_runs > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Open runs do not fit the deployed code. `callkernel calls list --state running` shows the reason.
      - alert: CallkernelCompensationsFailing
        expr: callkernel_failing_compensations > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A compensation keeps failing. `callkernel calls list --state running` shows its error.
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
