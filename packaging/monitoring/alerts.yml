# Prometheus alert rules. docs/operate/monitoring.md has the scrape jobs that they expect.
groups:
  - name: rangelog
    rules:
      - alert: RangelogAllBrokersDown
        expr: absent(up{job="rangelog"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No broker answers.
      - alert: RangelogBrokerDown
        expr: up{job="rangelog"} == 0 or (rangelog_ready unless on(instance) rangelog_mode)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Broker {{ $labels.instance }} does not answer, or has joined no cluster.
      - alert: RangelogOutage
        expr: sum(rangelog_unavailable) > 0 or max(rangelog_shards_without_coordinator) > 0 or sum(rangelog_registry_leader) == 0 or (count(rangelog_ready) unless count(rangelog_registry_leader))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Keys, history or metadata are unavailable. See cluster status.
      - alert: RangelogLostRedundancy
        expr: sum(rangelog_under_replicated) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Some data has fewer than three copies. See cluster status.
      - alert: RangelogBrokerImpaired
        expr: rangelog_impaired == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Broker {{ $labels.instance }} is impaired.
      - alert: RangelogGroupBehind
        expr: rangelog_group_lag_seconds > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Group {{ $labels.group }} of topic {{ $labels.topic }} is over 5 minutes behind.
      - alert: RangelogGroupMetricsMissing
        expr: absent(up{job="rangelog-groups"} == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No group's lag is known, because the job rangelog-groups gets no metrics.
      - alert: RangelogGroupMetricsIncomplete
        expr: sum(rangelog_topics) - max(rangelog_group_listed_topics) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The token of the job rangelog-groups may not list the groups of {{ $value }} topics.
      - alert: RangelogBrokerDelayed
        expr: rangelog_delay_seconds > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Broker {{ $labels.instance }} has delays with the cause {{ $labels.cause }}.
      - alert: RangelogDiskFilling
        expr: rangelog_disk_free_bytes / rangelog_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk of broker {{ $labels.instance }} is over 85% full.
      - alert: RangelogRepairPaused
        expr: rangelog_disk_low == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Broker {{ $labels.instance }} is too full to receive copies.
      - alert: RangelogProducersRefused
        expr: max(rangelog_producer_id_limit_reached) > 0
        labels: {severity: critical}
        annotations:
          summary: A broker refuses new producer IDs.
      - alert: RangelogDegraded
        expr: max by (subject) (rangelog_degraded) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The cluster is degraded, with the subject {{ $labels.subject }}. See cluster status.
      - alert: RangelogRestorePointOld
        expr: max(rangelog_restore_point_age_seconds) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A restore from the archive would lose {{ $value }} s of records. See cluster status.
      - alert: RangelogLossUnacknowledged
        expr: max(rangelog_unacknowledged_losses) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Retention may be paused until you run "rangelog cluster acknowledge-loss".
