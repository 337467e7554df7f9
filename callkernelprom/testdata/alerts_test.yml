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
  - name: every replication alert fires for the unhealthy node and none for the healthy one
    interval: 5m
    input_series:
      - {series: 'callkernel_replica_has_leader{instance="unhealthy",instance_name="a.0"}', values: 0x20}
      - {series: 'callkernel_replica_has_leader{instance="healthy",instance_name="a.0"}', values: 1x20}
      - {series: 'callkernel_replica_is_leader{instance="unhealthy",instance_name="a.1"}', values: 1x20}
      - {series: 'callkernel_replica_is_running{instance="unhealthy",instance_name="a.1"}', values: 0x20}
      - {series: 'callkernel_replica_is_leader{instance="healthy",instance_name="a.1"}', values: 0x20}
      - {series: 'callkernel_replica_is_running{instance="healthy",instance_name="a.1"}', values: 0x20}
      - {series: 'callkernel_instance_copies{instance="unhealthy",instance_name="a.1"}', values: 2x20}
      - {series: 'callkernel_instance_desired_copies{instance="unhealthy",instance_name="a.1"}', values: 3x20}
      - {series: 'callkernel_instance_copies{instance="healthy",instance_name="a.2"}', values: 3x20}
      - {series: 'callkernel_instance_desired_copies{instance="healthy",instance_name="a.2"}', values: 3x20}
      - {series: 'callkernel_instance_desired_copies{instance="unhealthy",instance_name="b-1"}', values: 1x20}
      - {series: 'callkernel_replica_lag_entries{instance="unhealthy",instance_name="a.1",replica_node="a-3"}', values: 20000x20}
      - {series: 'callkernel_replica_lag_entries{instance="healthy",instance_name="a.2",replica_node="a-3"}', values: 40x20}
      - {series: 'callkernel_node_replicas{instance="unhealthy"}', values: 3x20}
      - {series: 'callkernel_node_failovers_total{instance="unhealthy"}', values: 0+5x20}
      - {series: 'callkernel_node_replicas{instance="healthy"}', values: 3x20}
      - {series: 'callkernel_node_failovers_total{instance="healthy"}', values: 0x17 3 3 3}
      - {series: 'callkernel_node_has_problem{instance="unhealthy"}', values: 1x20}
      - {series: 'callkernel_node_has_problem{instance="healthy"}', values: 0x20}
      - {series: 'callkernel_node_is_slow{instance="unhealthy"}', values: 0x18 1 0}
      - {series: 'callkernel_node_is_slow{instance="healthy"}', values: 1 0x19}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 100m
        exp_samples:
          - {labels: '{instance="unhealthy"}', value: 8}
  - name: every archive alert fires for the unhealthy node and none for the healthy one
    interval: 5m
    input_series:
      - {series: 'callkernel_archive_lag_seconds{instance="unhealthy",instance_name="a.0"}', values: 0+300x20}
      - {series: 'callkernel_archive_lag_seconds{instance="healthy",instance_name="a.1"}', values: 1x19 90}
      - {series: 'callkernel_archive_gaps_total{instance="unhealthy"}', values: 0x17 1 1 1}
      - {series: 'callkernel_archive_gaps_total{instance="healthy"}', values: 0 1x19}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 100m
        exp_samples:
          - {labels: '{instance="unhealthy"}', value: 2}
