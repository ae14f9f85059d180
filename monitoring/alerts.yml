# Prometheus alert rules for one cluster, scraped as the job "kestrel". docs/runbook.md has an entry for each.
groups:
  - name: kestrel-promises
    rules:
      - alert: KestrelPathsDiffer
        expr: increase(kestrel_path_differences_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Exact counts differed from the last provisional ones on {{ $labels.instance }}"
      - alert: KestrelCountsDiffer
        expr: increase(kestrel_spot_checks_total{outcome="different"}[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Exact counts differ from a plain recount on {{ $labels.instance }}"
      - alert: KestrelClusterDown
        expr: absent(up{job="kestrel"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node answers, so no event is being saved
      - alert: KestrelMetadataStoreUnusable
        expr: count(kestrel_metadata_usable == 0) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The metadata store is down, full, empty or outdated for {{ $value }} nodes"
      - alert: KestrelFilesUnreadable
        expr: max by (partition) (kestrel_partition_unreadable_files) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No running node has a copy of {{ $value }} files of partition {{ $labels.partition }}"
      - alert: KestrelPartitionWithoutLeader
        expr: max(kestrel_partitions) - (count(max by (partition) (kestrel_replica_leading{stripe=""}) == 1) or vector(0)) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have no leader"
      - alert: KestrelStripeWithoutLeader
        expr: max by (partition, stripe) (kestrel_replica_leading{stripe!=""} or 0 * kestrel_partition_needs_stripe) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Stripe {{ $labels.stripe }} of partition {{ $labels.partition }} has no leader"
      - alert: KestrelCountsStale
        expr: min by (partition) (kestrel_partition_freshness_seconds{stripe=""}) > 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Partition {{ $labels.partition }} answers with counts that are over 3 s old"
      - alert: KestrelClosingBehind
        expr: max by (partition) (kestrel_partition_closing_lag_seconds) > 120
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Closed windows of partition {{ $labels.partition }} are not turning exact"
      - alert: KestrelArchivingBehind
        expr: max by (partition) (kestrel_partition_unarchived_bytes) > 768 * 1024 * 1024
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} is close to refusing late events"
      - alert: KestrelReplicaMissing
        expr: sum by (partition, stripe) (kestrel_replica_caught_up) < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }}{{ with $labels.stripe }}, stripe {{ . }},{{ end }} has fewer than three replicas in step"
      - alert: KestrelCopiesMissing
        expr: max by (partition) (kestrel_partition_missing_copies) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Files of partition {{ $labels.partition }} have fewer than three copies"

  - name: kestrel-ingest
    rules:
      - alert: KestrelRefusingEvents
        expr: >-
          sum(rate(kestrel_ingest_events_total{outcome=~"refused|unconfirmed"}[2m]))
          > 0.01 * sum(rate(kestrel_ingest_events_total[2m]))
          or sum(rate(kestrel_ingest_shed_requests_total{cause="busy"}[2m])) > 10
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Ad servers are being told to send events again
      - alert: KestrelRejectingEvents
        expr: >-
          sum(rate(kestrel_ingest_events_total{outcome="rejected"}[5m]))
          > clamp_max(0.01 * sum(rate(kestrel_ingest_events_total[5m])), 1)
          or sum(rate(kestrel_ingest_failed_requests_total[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Many events or requests are invalid, and will never be billed
      - alert: KestrelAcknowledgementsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(kestrel_ingest_acknowledge_seconds_bucket[2m]))) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Saving events takes over a second at the 99th percentile

  - name: kestrel-nodes
    rules:
      - alert: KestrelMetadataMemberDown
        expr: max(kestrel_metadata_silent_members) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} etcd members don't answer, so the next failure may stop all takeovers"
      - alert: KestrelNodeDown
        expr: up{job="kestrel"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: KestrelNodeNotReady
        expr: kestrel_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not rejoined, or lacks files"
      - alert: KestrelMachineSlow
        expr: kestrel_node_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The machine of {{ $labels.instance }} is much slower than the others"
      - alert: KestrelLeadersChanging
        expr: max by (partition) (delta(kestrel_replica_term[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} keeps changing its leader or replicas"
      - alert: KestrelDiskFilling
        expr: kestrel_node_disk_free_bytes < 0.1 * kestrel_node_disk_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 90% full"
      - alert: KestrelCertificateExpiring
        expr: (kestrel_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its authority's, ends within 14 days"
      - alert: KestrelInvoicesHeld
        expr: max(kestrel_invoices_held) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Invoices are held after a restore or a loss, until an operator confirms
      - alert: KestrelTrafficUninvoiced
        expr: sum(kestrel_uninvoiced_advertisers) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Traffic of {{ $value }} advertisers has no invoice, and expires within 14 days or has expired"
      - alert: KestrelUploadsWaiting
        expr: max by (partition) (kestrel_partition_upload_lag_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Old files of partition {{ $labels.partition }} are waiting on the disks for the bucket"
      - alert: KestrelReplayStarved
        expr: max_over_time(kestrel_background_budget_bytes_per_second[30m]) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Live traffic leaves {{ $labels.instance }} no time for replays"
      - alert: KestrelUpgradeUnfinished
        expr: max(kestrel_upgrade_unfinished) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "An upgrade was begun over an hour ago, and is not finished"
      - alert: KestrelAlarmRaised
        expr: kestrel_node_alarms > 0 or sum without (partition, stripe) (kestrel_replica_alarms) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports a problem, which `kestrel status` spells out"
      - alert: KestrelInternalErrors
        expr: increase(kestrel_http_problems_total{status="500"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answered a request with an internal error"
