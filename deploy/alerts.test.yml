# Run with `promtool test rules deploy/alerts.test.yml`. Each fault begins at minute 10.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'branchline_endpoint_available{database="shop", endpoint="writes"}', values: 1x9 0x90 }
      - { series: branchline_etcd_alarm, values: 0x9 1x90 }
      - { series: branchline_etcd_database_bytes, values: 1000000x9 2000000000x90 }
      - { series: branchline_unknown_records, values: 0x9 1x90 }
      - { series: branchline_unreachable_nodes, values: 0x9 1x90 }
      - { series: branchline_log_degraded_epochs, values: 0x9 1x90 }
      - { series: branchline_log_journal_bytes, values: 10x9 60x90 }
      - { series: branchline_log_max_journal_bytes, values: 100x100 }
      - { series: branchline_log_journal_remaining_seconds, values: 604800x9 3000x90 }
      - { series: branchline_bucket_unverified, values: 0x9 1x90 }
      - { series: branchline_page_store_spool_bytes, values: 0x9 1000x90 }
      - { series: branchline_backpressure_seconds_total, values: 0x9 30+30x90 }
      - { series: branchline_page_server_stopped_ingests, values: 0x9 1x90 }
      - { series: branchline_page_server_failed_cleanups_total, values: 0x9 1+1x90 }
      - { series: branchline_certificate_expiry_timestamp_seconds, values: 9000000x9 2000000x90 }
      - { series: 'branchline_expected_time_to_full_speed_seconds{database="shop"}', values: 60x9 61x90 }
      - { series: branchline_endpoint_archiving_paused, values: 0x9 1x90 }
      - { series: branchline_missing_replicas, values: 0x9 1x90 }
      - { series: branchline_replica_wait_microseconds, values: 500x9 500000x90 }
      - { series: branchline_stale_templates, values: 0x9 1x90 }
      - { series: branchline_missing_standbys, values: 0x9 1x90 }
      - { series: branchline_endpoint_behind_seconds, values: 0x9 60+60x90 }
      - { series: branchline_mismatched_servers, values: 0x9 1x90 }
      - { series: branchline_scheduled_jobs_paused, values: 0x9 1x90 }
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="ArchiveLagging"}', value: 1 }
          - { labels: '{alertname="ArchivingAwaitsSwap"}', value: 1 }
          - { labels: '{alertname="CertificateExpiring"}', value: 1 }
          - { labels: '{alertname="CleanupFailing"}', value: 1 }
          - { labels: '{alertname="EndpointBehind"}', value: 1 }
          - { labels: '{alertname="EndpointUnavailable"}', value: 1 }
          - { labels: '{alertname="EtcdNearQuota"}', value: 1 }
          - { labels: '{alertname="EtcdRefusesWrites"}', value: 1 }
          - { labels: '{alertname="JournalFilling"}', value: 1 }
          - { labels: '{alertname="BucketUnverified"}', value: 1 }
          - { labels: '{alertname="LayerUploadsWaiting"}', value: 1 }
          - { labels: '{alertname="HostMismatch"}', value: 1 }
          - { labels: '{alertname="LogRedundancyReduced"}', value: 1 }
          - { labels: '{alertname="NodeUnreachable"}', value: 1 }
          - { labels: '{alertname="ReplicaLagging"}', value: 1 }
          - { labels: '{alertname="ReplicaMissing"}', value: 1 }
          - { labels: '{alertname="RestoresAtRisk"}', value: 1 }
          - { labels: '{alertname="ScheduledJobsPaused"}', value: 1 }
          - { labels: '{alertname="SlowRestoreExpected"}', value: 1 }
          - { labels: '{alertname="StandbyNotReady"}', value: 1 }
          - { labels: '{alertname="TemplateStale"}', value: 1 }
          - { labels: '{alertname="UnknownRecords"}', value: 1 }
          - { labels: '{alertname="WritesThrottled"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: branchline_unreachable_nodes, values: 0x9 stale }
    alert_rule_test:
      - { alertname: ControllersDown, eval_time: 12m, exp_alerts: [{ exp_labels: { severity: page } }] }
