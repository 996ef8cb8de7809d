# Prometheus alert rules for one stackbond group. `critical` means that subscribers are without service.
groups:
  # The problems of `stackbondctl status`, as `stackbondctl web` exports them. Each has its severity as a label.
  - name: stackbond-health
    rules:
      - alert: StackbondHealthUnknown
        expr: absent(stackbond_group_spare_bundles) unless on () stackbond_problem{code="ledger_unavailable"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "`stackbondctl web` does not answer, so no other problem of the group raises an alert"

      - alert: StackbondLedgerUnavailable
        expr: max without (message) (stackbond_problem{code="ledger_unavailable"})
        for: 30s
        annotations: &problem
          # The message is no label of the alert, because a change of its text must not restart the `for` period.
          summary: >-
            {{ with printf "stackbond_problem{code=%q, subject=%q}" $labels.code $labels.subject | query }}
            {{- . | first | label "message" }}{{ else }}{{ $labels.code }} {{ $labels.subject }}{{ end }}

      - alert: StackbondNoServer
        expr: max without (message) (stackbond_problem{code="no_server"})
        for: 30s
        annotations: *problem

      - alert: StackbondNoSiteConnected
        expr: max without (message) (stackbond_problem{code="no_site_connected"})
        for: 30s
        annotations: *problem

      - alert: StackbondPoolUnrouted
        expr: max without (message) (stackbond_problem{code="pool_unrouted"})
        for: 30s
        annotations: *problem

      - alert: StackbondGatewayFull
        expr: max without (message) (stackbond_problem{code="gateway_full"})
        for: 30s
        annotations: *problem

      - alert: StackbondShardUnserved
        expr: max without (message) (stackbond_problem{code="shard_unserved"})
        for: 30s
        annotations: *problem

      - alert: StackbondBundlesOrphaned
        expr: max without (message) (stackbond_problem{code="bundles_orphaned"})
        for: 30s
        annotations: *problem

      - alert: StackbondSitesOffline
        expr: max without (message) (stackbond_problem{code="sites_offline"})
        for: 1m
        annotations: *problem

      - alert: StackbondCarrierOutage
        expr: max without (message) (stackbond_problem{code="carrier_outage"})
        for: 1m
        annotations: *problem

      - alert: StackbondProcessDown
        expr: max without (message) (stackbond_problem{code="process_down"})
        for: 1m
        annotations: *problem

      - alert: StackbondProcessNotReady
        expr: max without (message) (stackbond_problem{code="process_not_ready"})
        for: 1m
        annotations: *problem

      - alert: StackbondShardUnreachable
        expr: max without (message) (stackbond_problem{code="shard_unreachable"})
        for: 1m
        annotations: *problem

      - alert: StackbondShardUnprotected
        expr: max without (message) (stackbond_problem{code="shard_unprotected"})
        for: 5m
        annotations: *problem

      - alert: StackbondLedgerMemberDown
        expr: max without (message) (stackbond_problem{code="ledger_member_down"})
        for: 1m
        annotations: *problem

      - alert: StackbondPoolWithoutGateway
        expr: max without (message) (stackbond_problem{code="pool_without_gateway"})
        for: 5m
        annotations: *problem

      - alert: StackbondNoFreeAddress
        expr: max without (message) (stackbond_problem{code="no_free_address"})
        for: 5m
        annotations: *problem

      - alert: StackbondNoRoom
        expr: max without (message) (stackbond_problem{code="no_room"})
        for: 5m
        annotations: *problem

      - alert: StackbondNoFailoverCapacity
        expr: max without (message) (stackbond_problem{code="no_failover_capacity"})
        for: 5m
        annotations: *problem

      - alert: StackbondServerOverloaded
        expr: max without (message) (max_over_time(stackbond_problem{code="server_overloaded"}[1m]))
        for: 5m
        annotations: *problem

      - alert: StackbondGatewayOverloaded
        expr: max without (message) (max_over_time(stackbond_problem{code="gateway_overloaded"}[1m]))
        for: 2m
        annotations: *problem

      - alert: StackbondBgpSession
        expr: max without (message) (stackbond_problem{code="bgp_session"})
        for: 1m
        annotations: *problem

      - alert: StackbondCorePath
        expr: max without (message) (stackbond_problem{code="core_path"})
        for: 1m
        annotations: *problem

      - alert: StackbondRadius
        expr: max without (message) (stackbond_problem{code="radius"})
        for: 5m
        annotations: *problem

  # Events and rates, from the counters of the servers and gateways.
  - name: stackbond-counters
    rules:
      - alert: StackbondScrapeFailed
        # A job may have as many silent targets as processes of its kind are stopped for maintenance.
        expr: >
          up{job=~"stackbond-.*"} == 0
          unless on () stackbond_problem{code="process_down"}
          unless on (job) count by (job) (up{job=~"stackbond-(server|channels)"} == 0)
            <= scalar(max(max_over_time(stackbond_group_stopped_processes{role="server"}[2m])))
          unless on (job) count by (job) (up{job="stackbond-gateway"} == 0)
            <= scalar(max(max_over_time(stackbond_group_stopped_processes{role="gateway"}[2m])))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.job }} at {{ $labels.instance }}"

      - alert: StackbondOwnerFailed
        expr: sum(increase(stackbond_server_epoch_changes_total{reason=~"owner_failure|stall"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Bundles have moved because their owner failed or made no progress
          description: "`stackbondctl show servers` names an evicted server. A server that restarted is listed as ready."

      - alert: StackbondJoinsRefused
        expr: >
          sum by (reason) (rate(stackbond_server_refusals_total{reason=~"server_full|channel_limit|no_address|no_gateway|no_quorum"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "The group refuses joins with {{ $labels.reason }}"

      - alert: StackbondPacketLoss
        expr: >
          sum by (direction) (rate(stackbond_gateway_lost_packets_total{reason!="no_owner"}[5m]))
          / sum by (direction) (rate(stackbond_gateway_delivered_packets_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the {{ $labels.direction }}stream packets are lost"
          description: "`stackbondctl show loss` lists the reasons and the bundles."

      # These two are problems of `stackbondctl status` too. The counters also show one that ends between two scrapes.
      - alert: StackbondFlood
        expr: >
          rate(stackbond_gateway_flood_dropped_packets_total[1m]) >= 1000
          or rate(stackbond_gateway_unknown_destination_packets_total[1m]) >= 20000
        labels: {severity: warning, code: flood}
        annotations:
          summary: "The gateway at {{ $labels.instance }} drops a flood of {{ $value | humanize }} packets per second"
          description: "`stackbondctl top --sort dropped` names a flooded subscriber."

      - alert: StackbondSlowJoins
        expr: histogram_quantile(0.99, sum by (le) (rate(stackbond_server_join_duration_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The group takes over 250 ms to answer 1% of the joins
          description: Check the commit latency of the ledger and the CPU of the servers' control threads.

      - alert: StackbondSequenceErrors
        expr: increase(stackbond_gateway_sequence_errors_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "An owner sent packets out of sequence to the gateway at {{ $labels.instance }}"
          description: The gateway rejected them. This is a defect in stackbond.

      - alert: StackbondReloadFailed
        expr: stackbond_config_last_reload_successful == 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} has rejected its configuration file"
          description: It runs with the previous one, and will not start again until the file is corrected.
