# Each series is healthy for 20 minutes and then faulty. The alert must fire exactly after its delay.
rule_files: [../monitoring/alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="rangelog"}', values: 1x19 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogAllBrokersDown",alertstate="firing"})', eval_time: 1200s}
      - {expr: 'count(ALERTS{alertname="RangelogAllBrokersDown",alertstate="firing"})', eval_time: 1230s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'up{job="rangelog",instance="a"}', values: 1x19 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogBrokerDown",alertstate="firing"})', eval_time: 1470s}
      - {expr: 'count(ALERTS{alertname="RangelogBrokerDown",alertstate="firing"})', eval_time: 1500s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_unavailable', values: 0x19 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogOutage",alertstate="firing"})', eval_time: 1200s}
      - {expr: 'count(ALERTS{alertname="RangelogOutage",alertstate="firing"})', eval_time: 1230s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_shards_without_coordinator', values: 0x19 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogOutage",alertstate="firing"})', eval_time: 1200s}
      - {expr: 'count(ALERTS{alertname="RangelogOutage",alertstate="firing"})', eval_time: 1230s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_registry_leader', values: 1x19 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogOutage",alertstate="firing"})', eval_time: 1200s}
      - {expr: 'count(ALERTS{alertname="RangelogOutage",alertstate="firing"})', eval_time: 1230s, exp_samples: [{value: 1}]}
  # A broker that has joined no cluster exports neither its mode nor registry_leader.
  - interval: 1m
    input_series:
      - {series: 'rangelog_ready{instance="a"}', values: 1x19 0x20}
      - {series: 'rangelog_registry_leader{instance="a"}', values: 1x19 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogOutage",alertstate="firing"})', eval_time: 1200s}
      - {expr: 'count(ALERTS{alertname="RangelogOutage",alertstate="firing"})', eval_time: 1230s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_ready{instance="a"}', values: 1x19 0x20}
      - {series: 'rangelog_mode{instance="a",mode="active"}', values: 1x19 stale}
      - {series: 'rangelog_ready{instance="b"}', values: 0x39}
      - {series: 'rangelog_mode{instance="b",mode="drained"}', values: 1x39}
      - {series: 'rangelog_registry_leader{instance="b"}', values: 1x39}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogBrokerDown",alertstate="firing"})', eval_time: 1470s}
      - {expr: 'count(ALERTS{alertname="RangelogBrokerDown",alertstate="firing"})', eval_time: 1500s, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="RangelogOutage"})', eval_time: 1500s}
  - interval: 1m
    input_series:
      - {series: 'rangelog_under_replicated', values: 0x19 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogLostRedundancy",alertstate="firing"})', eval_time: 2070s}
      - {expr: 'count(ALERTS{alertname="RangelogLostRedundancy",alertstate="firing"})', eval_time: 2100s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_impaired', values: 0x19 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogBrokerImpaired",alertstate="firing"})', eval_time: 1470s}
      - {expr: 'count(ALERTS{alertname="RangelogBrokerImpaired",alertstate="firing"})', eval_time: 1500s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_group_lag_seconds', values: 300x19 301x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogGroupBehind",alertstate="firing"})', eval_time: 1470s}
      - {expr: 'count(ALERTS{alertname="RangelogGroupBehind",alertstate="firing"})', eval_time: 1500s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_delay_seconds', values: 0.1x19 0.2x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogBrokerDelayed",alertstate="firing"})', eval_time: 1470s}
      - {expr: 'count(ALERTS{alertname="RangelogBrokerDelayed",alertstate="firing"})', eval_time: 1500s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_disk_free_bytes', values: 15x19 14x20}
      - {series: 'rangelog_disk_size_bytes', values: 100x40}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogDiskFilling",alertstate="firing"})', eval_time: 1470s}
      - {expr: 'count(ALERTS{alertname="RangelogDiskFilling",alertstate="firing"})', eval_time: 1500s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_disk_low', values: 0x19 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogRepairPaused",alertstate="firing"})', eval_time: 1470s}
      - {expr: 'count(ALERTS{alertname="RangelogRepairPaused",alertstate="firing"})', eval_time: 1500s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_producer_id_limit_reached', values: 0x19 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogProducersRefused",alertstate="firing"})', eval_time: 1170s}
      - {expr: 'count(ALERTS{alertname="RangelogProducersRefused",alertstate="firing"})', eval_time: 1200s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_degraded', values: 0x19 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogDegraded",alertstate="firing"})', eval_time: 1470s}
      - {expr: 'count(ALERTS{alertname="RangelogDegraded",alertstate="firing"})', eval_time: 1500s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_restore_point_age_seconds', values: 3x19 60x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogRestorePointOld",alertstate="firing"})', eval_time: 1290s}
      - {expr: 'count(ALERTS{alertname="RangelogRestorePointOld",alertstate="firing"})', eval_time: 1320s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_unacknowledged_losses', values: 0x19 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogLossUnacknowledged",alertstate="firing"})', eval_time: 1470s}
      - {expr: 'count(ALERTS{alertname="RangelogLossUnacknowledged",alertstate="firing"})', eval_time: 1500s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'rangelog_topics{instance="a"}', values: 1x40}
      - {series: 'rangelog_topics{instance="b"}', values: 1x19 2x20}
      - {series: 'rangelog_group_listed_topics', values: 2x40}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogGroupMetricsIncomplete",alertstate="firing"})', eval_time: 1470s}
      - {expr: 'count(ALERTS{alertname="RangelogGroupMetricsIncomplete",alertstate="firing"})', eval_time: 1500s, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'up{job="rangelog-groups"}', values: 1x19 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="RangelogGroupMetricsMissing",alertstate="firing"})', eval_time: 1470s}
      - {expr: 'count(ALERTS{alertname="RangelogGroupMetricsMissing",alertstate="firing"})', eval_time: 1500s, exp_samples: [{value: 1}]}
