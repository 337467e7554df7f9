rule_files: [../alerts.yml]
tests:
  - name: every alert fires for the unhealthy instance and none for the healthy one
    interval: 1m
    input_series:
      - {series: 'callkernel_up{instance="unhealthy"}', values: 0x20}
      - {series: 'callkernel_up{instance="healthy"}', values: 1x20}
      - {series: 'callkernel_mode{instance="unhealthy",mode="quarantined"}', values: 1x20}
      - {series: 'callkernel_mode{instance="healthy",mode="quarantined"}', values: 0x20}
      - {series: 'callkernel_mode{instance="healthy",mode="active"}', values: 1x20}
      - {series: 'callkernel_open_calls{instance="unhealthy",phase="in_doubt"}', values: 1x20}
      - {series: 'callkernel_open_calls{instance="healthy",phase="in_doubt"}', values: 0x20}
      - {series: 'callkernel_open_calls{instance="unhealthy",phase="backlog"}', values: 2000+100x20}
      - {series: 'callkernel_open_calls{instance="healthy",phase="backlog"}', values: 9000-100x20}
      - {series: 'callkernel_failing_hooks{instance="unhealthy"}', values: 1x20}
      - {series: 'callkernel_failing_hooks{instance="healthy"}', values: 0x18 1 1}
      - {series: 'callkernel_peers{instance="unhealthy",state="unreachable"}', values: 1x20}
      - {series: 'callkernel_peers{instance="healthy",state="connected"}', values: 3x20}
      - {series: 'callkernel_calls_finished_total{instance="unhealthy",state="done"}', values: 0+80x20}
      - {series: 'callkernel_calls_finished_total{instance="unhealthy",state="failed"}', values: 0+20x20}
      - {series: 'callkernel_calls_finished_total{instance="healthy",state="done"}', values: 0+99x20}
      - {series: 'callkernel_calls_finished_total{instance="healthy",state="failed"}', values: 0+1x20}
      - {series: 'callkernel_wal_bytes{instance="unhealthy"}', values: 2000000000x20}
      - {series: 'callkernel_wal_bytes{instance="healthy"}', values: 4000000x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="unhealthy"}', value: 8}
