# For `promtool test rules`.
rule_files: [../../packaging/monitoring/alerts.yml]
evaluation_interval: 30s

tests:
  - name: a healthy group with a drained server and offline sites has no alert
    interval: 30s
    input_series:
      - {series: 'up{job="stackbond-server", instance="a"}', values: 1x40}
      - {series: stackbond_gateway_unknown_destination_packets_total, values: 0+90000x40}
      - {series: stackbond_group_spare_bundles, values: 5x40}
      - {series: 'stackbond_problem{code="maintenance", severity="notice"}', values: 1x40}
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
      - {series: 'stackbond_problem{code="ledger_unavailable"}', values: 1x40}
      - {series: 'stackbond_problem{code="no_server"}', values: 1x40}
      - {series: 'stackbond_problem{code="shard_unserved"}', values: 1x40}
      - {series: 'stackbond_problem{code="bundles_orphaned"}', values: 1x40}
      - {series: 'stackbond_problem{code="process_not_ready"}', values: 1x40}
      - {series: 'stackbond_problem{code="shard_unreachable"}', values: 1x40}
      - {series: 'stackbond_problem{code="shard_unprotected"}', values: 1x40}
      - {series: 'stackbond_problem{code="ledger_member_down"}', values: 1x40}
      - {series: 'stackbond_problem{code="pool_without_gateway"}', values: 1x40}
      - {series: 'stackbond_problem{code="no_free_address"}', values: 1x40}
      - {series: 'stackbond_problem{code="no_room"}', values: 1x40}
      - {series: 'stackbond_problem{code="no_failover_capacity"}', values: 1x40}
      - {series: 'stackbond_problem{code="server_overloaded"}', values: 1x40}
      - {series: 'stackbond_server_epoch_changes_total{reason="owner_failure"}', values: 0x36 7x3}
      - {series: 'stackbond_server_refusals_total{reason="server_full"}', values: 0+10x40}
      - {series: 'stackbond_server_join_duration_seconds_bucket{le="0.25"}', values: 0+90x40}
      - {series: 'stackbond_server_join_duration_seconds_bucket{le="0.5"}', values: 0+100x40}
      - {series: 'stackbond_server_join_duration_seconds_bucket{le="+Inf"}', values: 0+100x40}
      - {series: 'stackbond_gateway_delivered_packets_total{direction="down"}', values: 0+1000x40}
      - {series: 'stackbond_gateway_lost_packets_total{direction="down", reason="passed"}', values: 0+20x40}
      - {series: stackbond_gateway_flood_dropped_packets_total, values: 0+60000x40}
      - {series: 'stackbond_problem{code="gateway_overloaded"}', values: 1x40}
      - {series: 'stackbond_gateway_sequence_errors_total{instance="g"}', values: 0+1x40}
      - {series: 'stackbond_config_last_reload_successful{instance="a"}', values: 0x40}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 22}]

  - name: the health is unknown without any metric of the group
    interval: 30s
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="StackbondHealthUnknown"}', value: 1}]

  - name: an unavailable ledger raises its own alert in place of the unknown health
    interval: 30s
    input_series:
      - {series: 'stackbond_problem{code="ledger_unavailable"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="StackbondLedgerUnavailable"}', value: 1}]

  - name: a carrier's outage is one alert, apart from the sites that are offline
    interval: 30s
    input_series:
      - {series: 'stackbond_problem{code="carrier_outage", subject="Telco"}', values: 1x20}
      - {series: 'stackbond_problem{code="sites_offline", subject="in south"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", subject!=""})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="StackbondCarrierOutage"}', value: 1}
          - {labels: '{alertname="StackbondSitesOffline"}', value: 1}

  - name: a server that is stopped for maintenance raises no alert, and hides no other failed scrape
    interval: 30s
    input_series:
      - {series: 'up{job="stackbond-server", instance="a"}', values: 0x20}
      - {series: 'up{job="stackbond-channels", instance="a"}', values: 0x20}
      - {series: 'up{job="stackbond-gateway", instance="g"}', values: 1x9 0x10}
      - {series: 'stackbond_group_stopped_processes{role="server"}', values: 1x20}
      - {series: 'stackbond_group_stopped_processes{role="gateway"}', values: 0x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="StackbondScrapeFailed"}', eval_time: 4m, exp_samples: []}
      - expr: count by (job) (ALERTS{alertname="StackbondScrapeFailed", alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{job="stackbond-gateway"}', value: 1}]

  - name: a problem alerts once, with its severity and its current message
    interval: 30s
    input_series:
      - {series: 'up{job="stackbond-server", instance="a"}', values: 0x4}
      - series: 'stackbond_problem{code="process_down", severity="warning", subject="s\"1", message="is silent"}'
        values: 1x1 stale
      - series: 'stackbond_problem{code="process_down", severity="warning", subject="s\"1", message="is evicted"}'
        values: _x2 1x2
    alert_rule_test:
      - alertname: StackbondProcessDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: {code: process_down, severity: warning, subject: s"1}
            exp_annotations: {summary: is evicted}
      - {alertname: StackbondScrapeFailed, eval_time: 2m, exp_alerts: []}
