# Prometheus rules. They expect all nodes in one scrape job named bitlark.
# docs/operate/monitoring.md says what to do about each alert.
groups:
  - name: bitlark
    rules:
      - alert: BitlarkNodeDown
        expr: up{job="bitlark"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: BitlarkEtcdUnreachable
        expr: bitlark_node_etcd_contact_age_seconds > 30
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot use etcd, so new broadcasts and takeovers wait."}
      - alert: BitlarkEtcdHistoryLost
        expr: max(bitlark_node_etcd_history_lost) == 1
        labels: {severity: critical}
        annotations: {summary: "etcd was emptied or rolled back. New broadcasts and takeovers need bitlark etcd restore."}
      - alert: BitlarkEtcdHasNoLeader
        expr: etcd_server_has_leader{job="bitlark"} == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The etcd member {{ $labels.instance }} is not part of a quorum."}
      - alert: BitlarkWindowUnrepaired
        expr: bitlark_ingest_unrepaired_segments > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} segments on {{ $labels.instance }} have only one copy."}
      - alert: BitlarkRepairTooLarge
        expr: bitlark_node_repair_estimate_seconds > 40
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A repair from {{ $labels.instance }} would need {{ $value | humanizeDuration }} of its link."}
      - alert: BitlarkEtcdNearlyFull
        expr: etcd_mvcc_db_total_size_in_bytes{job="bitlark"} / etcd_server_quota_backend_bytes > 0.8
        labels: {severity: warning}
        annotations: {summary: "The etcd member {{ $labels.instance }} uses {{ $value | humanizePercentage }} of its quota."}
      - alert: BitlarkEtcdRefusesWrites
        expr: bitlark_node_etcd_alarms > 0
        labels: {severity: critical}
        annotations: {summary: "etcd is full or corrupt, so new broadcasts and takeovers fail."}
      - alert: BitlarkCertificateUnusable
        expr: bitlark_node_certificate_problems > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has an unusable certificate, in use or in its files."}
      - alert: BitlarkCertificateExpiring
        expr: bitlark_node_certificate_remaining_seconds < 7 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.setting }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."}
      - alert: BitlarkInitialWindowSmall
        expr: 0 < bitlark_node_initial_window_packets < 64
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} starts connections with {{ $value }} packets, which slows joins."}
      - alert: BitlarkCongestionControlMissing
        expr: bitlark_node_congestion_control_missing == 1
        labels: {severity: warning}
        annotations: {summary: "The kernel of {{ $labels.instance }} refuses its congestion-control, which slows viewers that lose packets."}
      - alert: BitlarkDiskFailing
        expr: bitlark_node_disk_fault == 1 or increase(bitlark_segmentlog_failed_commits_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is full, read-only, failing or stalled."}
      - alert: BitlarkDiskSlow
        expr: histogram_quantile(0.99, rate(bitlark_segmentlog_commit_seconds_bucket[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Saves on {{ $labels.instance }} take {{ $value | humanizeDuration }}."}
      - alert: BitlarkRegionNearlyFull
        expr: |
          sum by (region) (bitlark_delivery_free_bps * on (instance) group_left (region) bitlark_node_info)
            / sum by (region) (bitlark_node_capacity_bps * on (instance) group_left (region) bitlark_node_info) < 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Region {{ $labels.region }} has {{ $value | humanizePercentage }} of its capacity left for new viewers."}
      - alert: BitlarkViewersRefused
        expr: |
          sum(rate(bitlark_directory_lookups_total{outcome="refused"}[2m]))
            / sum(rate(bitlark_directory_lookups_total[2m])) > 0.01
          or sum(rate(bitlark_delivery_refusals_total{cause="full"}[2m]))
            / (sum(rate(bitlark_delivery_refusals_total{cause="full"}[2m])) + sum(rate(bitlark_delivery_admissions_total[2m]))) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of lookups or joins find no capacity."}
      - alert: BitlarkDeliveryLagging
        expr: histogram_quantile(0.99, rate(bitlark_delivery_segment_age_seconds_bucket[5m])) > 4
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Deliveries of {{ $labels.instance }} start {{ $value | humanizeDuration }} after the save."}
      - alert: BitlarkUploadsLost
        expr: increase(bitlark_hls_ingest_lost_files_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Files that ffmpeg has listed never reached {{ $labels.instance }}."}
      - alert: BitlarkDirectoryHearsNoServer
        expr: bitlark_directory_reporting_servers == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no report from a server of its region."}
      - alert: BitlarkWebhookStuck
        expr: time() - (bitlark_webhook_pending_since_seconds > 0) > 300
        labels: {severity: warning}
        annotations: {summary: "Webhook {{ $labels.webhook }} of {{ $labels.instance }} is {{ $value | humanizeDuration }} behind."}
      - alert: BitlarkEventsDelayed
        expr: max(bitlark_events_outbox_entries) > 0 and sum(increase(bitlark_events_sequenced_total[1m])) == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The events of {{ $value }} changes are not reaching the feed."}
      - alert: BitlarkServerLeftDrained
        expr: bitlark_node_draining == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is running but out of service."}
      - alert: BitlarkIngressReachesNoDirectory
        expr: bitlark_ingress_cluster_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} reaches no directory node, so it refuses new encoders."}
      - alert: BitlarkIngressDropsEncoders
        expr: increase(bitlark_ingress_connections_total{result=~"overloaded|unavailable|internal-error"}[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has closed {{ $labels.protocol }} connections as {{ $labels.result }}."}
      - alert: BitlarkIngressNearlyFull
        expr: sum without (protocol) (bitlark_ingress_broadcasts) > 0.8 * bitlark_ingress_max_broadcasts
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value }} broadcasts, over 80% of its limit."}
