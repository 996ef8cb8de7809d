# For `promtool test rules`.
rule_files: [../../packaging/monitoring/alerts.yml]
evaluation_interval: 30s

tests:
  - name: a healthy group with a drained server and offline sites has no alert
    interval: 30s
    input_series:
      - {series: 'up{job="stackbond-server", instance="a"}', values: 1x40}
      - {series: 'stackbond_gateway_ready{instance="g"}', values: 1x40}
      - {series: 'stackbond_gateway_shard_protected{instance="f", shard="1"}', values: 1x10 stale}
      - {series: 'stackbond_gateway_shard_protected{instance="g", shard="1"}', values: _x10 0x30}
      - {series: 'stackbond_server_ready{instance="a"}', values: 1x40}
      - {series: 'stackbond_server_ready{instance="b"}', values: 1x40}
      - {series: 'stackbond_server_ready{instance="c"}', values: 0x40}
      - {series: 'stackbond_server_draining{instance="c"}', values: 1x40}
      - {series: 'stackbond_server_max_bundles{instance="a"}', values: 100x40}
      - {series: 'stackbond_server_max_bundles{instance="b"}', values: 100x40}
      - {series: 'stackbond_server_bundles{instance="a"}', values: 100x40}
      - {series: 'stackbond_server_ledger_quorum{instance="a"}', values: 1x40}
      - {series: 'stackbond_server_ledger_quorum{instance="b"}', values: 0x40}
      - {series: 'stackbond_server_epoch_changes_total{reason="planned_move"}', values: 0+10x40}
      - {series: 'stackbond_server_refusals_total{reason="unknown_subscriber"}', values: 0+10x40}
      - {series: 'stackbond_gateway_delivered_packets_total{direction="down"}', values: 0+1000x40}
      - {series: 'stackbond_gateway_lost_packets_total{direction="down", reason="passed"}', values: 0+5x40}
      - {series: 'stackbond_gateway_lost_packets_total{direction="down", reason="no_owner"}', values: 0+500x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: each alert fires on its condition
    interval: 30s
    input_series:
      - {series: 'up{job="stackbond-gateway", instance="g"}', values: 0x40}
      - {series: 'stackbond_gateway_shard_protected{instance="g", shard="1"}', values: 0x10 stale}
      - {series: 'stackbond_server_ready{instance="a"}', values: 1x40}
      - {series: 'stackbond_server_ready{instance="b"}', values: 0x40}
      - {series: 'stackbond_server_draining{instance="b"}', values: 0x40}
      - {series: 'stackbond_server_max_bundles{instance="a"}', values: 100x40}
      - {series: 'stackbond_server_max_bundles{instance="b"}', values: 100x40}
      - {series: 'stackbond_server_bundles{instance="a"}', values: 10x40}
      - {series: 'stackbond_server_ledger_quorum{instance="a"}', values: 0x40}
      - {series: 'stackbond_server_utilization_ratio{instance="a"}', values: 0.9x40}
      - {series: 'stackbond_server_coordinated_bundles{state="orphaned"}', values: 3x40}
      - {series: 'stackbond_server_epoch_changes_total{reason="owner_failure"}', values: 0x36 7x3}
      - {series: 'stackbond_server_refusals_total{reason="server_full"}', values: 0+10x40}
      - {series: 'stackbond_server_join_duration_seconds_bucket{le="0.25"}', values: 0+90x40}
      - {series: 'stackbond_server_join_duration_seconds_bucket{le="0.5"}', values: 0+100x40}
      - {series: 'stackbond_server_join_duration_seconds_bucket{le="+Inf"}', values: 0+100x40}
      - {series: 'stackbond_gateway_delivered_packets_total{direction="down"}', values: 0+1000x40}
      - {series: 'stackbond_gateway_lost_packets_total{direction="down", reason="passed"}', values: 0+20x40}
      - {series: 'stackbond_gateway_sequence_errors_total{instance="g"}', values: 0+1x40}
      - {series: 'stackbond_config_last_reload_successful{instance="a"}', values: 0x40}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 14}]
