# Prometheus alert rules. Scrape /metrics on every node's control port. docs/operations.md explains each alert.
groups:
  - name: branchline
    rules:
      - alert: EndpointUnavailable
        expr: max by (database, endpoint, branch) (branchline_endpoint_available) == 0
        for: 30s
        labels: { severity: page }
      - alert: ControllersDown
        expr: absent(branchline_unreachable_nodes)
        for: 1m
        labels: { severity: page }
      - alert: EtcdRefusesWrites
        expr: max(branchline_etcd_alarm) > 0
        labels: { severity: page }
      - alert: EtcdNearQuota
        # Three quarters of etcd's default quota-backend-bytes.
        expr: max(branchline_etcd_database_bytes) > 1.5 * 1024 ^ 3
        for: 10m
        labels: { severity: ticket }
      - alert: UnknownRecords
        expr: max(branchline_unknown_records) > 0
        for: 1m
        labels: { severity: page }
      - alert: NodeUnreachable
        expr: min(branchline_unreachable_nodes) > 0
        for: 5m
        labels: { severity: ticket }
      - alert: LogRedundancyReduced
        expr: branchline_log_degraded_epochs > 0
        for: 2m
        labels: { severity: page }
      - alert: ArchiveLagging
        expr: branchline_log_journal_bytes > 0.5 * branchline_log_max_journal_bytes
        for: 1m
        labels: { severity: page }
      - alert: JournalFilling
        expr: branchline_log_journal_remaining_seconds < 3600
        for: 5m
        labels: { severity: page }
      - alert: LayerUploadsWaiting
        expr: branchline_page_store_spool_bytes > 0
        for: 15m
        labels: { severity: ticket }
      - alert: BucketUnverified
        expr: branchline_bucket_unverified > 0
        for: 5m
        labels: { severity: page }
      - alert: WritesThrottled
        expr: rate(branchline_backpressure_seconds_total[5m]) > 0.1
        for: 5m
        labels: { severity: ticket }
      - alert: RestoresAtRisk
        expr: branchline_page_server_stopped_ingests > 0 or increase(branchline_page_server_failed_repairs_total[10m]) > 0
        for: 1m
        labels: { severity: page }
      - alert: ScheduledJobsPaused
        expr: min by (database, branch) (branchline_scheduled_jobs_paused) > 0
        for: 5m
        labels: { severity: ticket }
      - alert: EndpointBehind
        expr: min by (database, endpoint, branch) (branchline_endpoint_behind_seconds) > 0
        for: 5m
        labels: { severity: ticket }
      - alert: HostMismatch
        expr: min by (database) (branchline_mismatched_servers) > 0
        for: 1m
        labels: { severity: page }
      - alert: SlowRestoreExpected
        expr: min by (database) (branchline_expected_time_to_full_speed_seconds) > 60
        for: 30m
        labels: { severity: ticket }
      - alert: TemplateStale
        expr: min by (database) (branchline_stale_templates) > 0
        for: 5m
        labels: { severity: ticket }
      - alert: StandbyNotReady
        expr: min by (database) (branchline_missing_standbys) > 0
        for: 30m
        labels: { severity: ticket }
      - alert: ReplicaMissing
        expr: min by (database, endpoint) (branchline_missing_replicas) > 0
        for: 5m
        labels: { severity: ticket }
      - alert: ReplicaLagging
        expr: max by (database, endpoint, host) (branchline_replica_wait_microseconds) > 50000
        for: 5m
        labels: { severity: page }
      - alert: ArchivingAwaitsSwap
        expr: max by (database) (branchline_endpoint_archiving_paused) == 1
        for: 15m
        labels: { severity: ticket }
      - alert: CleanupFailing
        expr: increase(branchline_page_server_failed_cleanups_total[10m]) > 0
        for: 1h
        labels: { severity: ticket }
      - alert: CertificateExpiring
        expr: branchline_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 10m
        labels: { severity: ticket }
