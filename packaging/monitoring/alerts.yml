# Prometheus alert rules for one stackbond group. `critical` means that subscribers are without service.
groups:
  - name: stackbond
    rules:
      - alert: StackbondOwnerFailed
        expr: sum(increase(stackbond_server_epoch_changes_total{reason="owner_failure"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Bundles have moved because their owner failed
          description: "`stackbondctl show servers` names an evicted server. A server that restarted is listed as ready."

      - alert: StackbondProcessDown
        expr: up{job=~"stackbond-(server|gateway)"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} does not answer"

      - alert: StackbondServerNotReady
        expr: stackbond_server_ready == 0 and stackbond_server_draining == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The server at {{ $labels.instance }} cannot take bundles"
          description: Its /readyz states the cause.

      - alert: StackbondNoGateway
        expr: absent(stackbond_gateway_ready == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No gateway is ready

      - alert: StackbondShardUnserved
        expr: >
          count by (shard) (count_over_time(stackbond_gateway_shard_protected[1d]))
          unless count by (shard) (stackbond_gateway_shard_protected)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No gateway serves the pools of gateway id {{ $labels.shard }}"

      - alert: StackbondLedgerUnavailable
        expr: max(stackbond_server_ledger_quorum) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No server reaches a ledger with a quorum
          description: Established bundles carry traffic, but no site can join and no bundle can move.

      - alert: StackbondBundlesOrphaned
        expr: sum(stackbond_server_coordinated_bundles{state="orphaned"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} bundles have lost their owner and found no other"

      - alert: StackbondJoinsRefused
        expr: >
          sum by (reason) (rate(stackbond_server_refusals_total{reason=~"server_full|channel_limit|no_address|no_gateway|no_quorum"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "The group refuses joins with {{ $labels.reason }}"

      - alert: StackbondNoFailoverCapacity
        expr: >
          sum(stackbond_server_max_bundles * stackbond_server_ready) - max(stackbond_server_max_bundles * stackbond_server_ready)
          < sum(stackbond_server_bundles)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A server failure would leave bundles without an owner

      - alert: StackbondServerOverloaded
        expr: avg_over_time(stackbond_server_utilization_ratio[5m]) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A worker at {{ $labels.instance }} uses {{ $value | humanizePercentage }} of its CPU or buffers"

      - alert: StackbondPacketLoss
        expr: >
          sum by (direction) (rate(stackbond_gateway_lost_packets_total{reason!="no_owner"}[5m]))
          / sum by (direction) (rate(stackbond_gateway_delivered_packets_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the {{ $labels.direction }}stream packets are lost"
          description: "`stackbondctl show loss` lists the reasons and the bundles."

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
