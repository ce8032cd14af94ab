# Alert rules for one cluster with three coordinators and the default swap deadline of 30 minutes.
# They need Prometheus 2.42 or later, and a scrape interval of at most 2 minutes.
groups:
  - name: flipstore
    rules:
      # A rate needs two samples, which one minute holds only if the scrape interval is short.
      - record: table_zone:flipstore_client_lookup_seconds_bucket:rate1m
        expr: sum by (table, zone, le) (
            rate(flipstore_client_lookup_seconds_bucket[1m])
            or (irate(flipstore_client_lookup_seconds_bucket[5m]) and flipstore_client_lookup_seconds_bucket))
      - alert: FlipstoreProcessDown
        expr: up{job=~".*flipstore.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or refuses the scrape"
          runbook: docs/reference/runbook.md#flipstoreprocessdown
      - alert: FlipstoreLeaseExpiring
        expr: flipstore_server_lease_remaining_seconds < 600 and flipstore_server_heartbeat_age_seconds > 60
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} stops answering in {{ $value | humanizeDuration }}"
          runbook: docs/reference/runbook.md#flipstoreleaseexpiring
      - alert: FlipstoreNoLeader
        expr: absent(flipstore_coordinator_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator is the leader, so leases are not renewed"
          runbook: docs/reference/runbook.md#flipstorenoleader
      - alert: FlipstoreCoordinatorDown
        expr: sum(flipstore_coordinator_has_quorum) < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} coordinators are in the quorum"
          runbook: docs/reference/runbook.md#flipstorecoordinatordown
      - alert: FlipstoreDeadlineSlackLow
        expr: flipstore_coordinator_deadline_slack_seconds < 300
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The swap of {{ $labels.table }} may miss its deadline"
          runbook: docs/reference/runbook.md#flipstoredeadlineslacklow
      - alert: FlipstoreSwapFailed
        expr: flipstore_coordinator_last_swap_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "The last swap of {{ $labels.table }} failed"
          runbook: docs/reference/runbook.md#flipstoreswapfailed
      - alert: FlipstoreCoverageLost
        expr: flipstore_coordinator_coverage_ratio < 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Zone {{ $labels.zone }} has no replica of some partitions of {{ $labels.table }}"
          runbook: docs/reference/runbook.md#flipstorecoveragelost
      - alert: FlipstoreCopiesMissing
        expr: flipstore_coordinator_missing_copies > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Zone {{ $labels.zone }} lacks {{ $value }} of its configured copies"
          runbook: docs/reference/runbook.md#flipstorecopiesmissing
      - alert: FlipstoreServersDown
        expr: flipstore_coordinator_servers{health=~"unavailable|lost"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers in zone {{ $labels.zone }} are {{ $labels.health }}"
          runbook: docs/reference/runbook.md#flipstoreserversdown
      - alert: FlipstoreBuildOld
        expr: flipstore_coordinator_build_age_seconds > 36 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The data of {{ $labels.table }} is {{ $value | humanizeDuration }} old"
          runbook: docs/reference/runbook.md#flipstorebuildold
      - alert: FlipstoreDiskSpaceLow
        expr: flipstore_server_disk_free_bytes / (flipstore_server_disk_free_bytes + flipstore_server_disk_used_bytes) < 0.1
          or flipstore_coordinator_disk_free_bytes < 2e9
          or flipstore_blob_disk_free_bytes < 10e9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running out of disk space"
          runbook: docs/reference/runbook.md#flipstorediskspacelow
      - alert: FlipstoreDiskUnavailable
        expr: flipstore_server_disks_unavailable > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a failed or hung disk"
          runbook: docs/reference/runbook.md#flipstorediskunavailable
      - alert: FlipstoreDamagedFiles
        expr: increase(flipstore_server_damaged_files_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged partition files"
          runbook: docs/reference/runbook.md#flipstoredamagedfiles
      - alert: FlipstoreClientP99High
        expr: histogram_quantile(0.99, table_zone:flipstore_client_lookup_seconds_bucket:rate1m) > 0.005
          and on (table, zone) table_zone:flipstore_client_lookup_seconds_bucket:rate1m{le="+Inf"} >= 10
        for: 1m
        keep_firing_for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The p99 of {{ $labels.table }} in zone {{ $labels.zone }} is {{ $value | humanizeDuration }}"
          runbook: docs/reference/runbook.md#flipstoreclientp99high
      - alert: FlipstoreClientP90High
        expr: histogram_quantile(0.9, table_zone:flipstore_client_lookup_seconds_bucket:rate1m) > 0.002
          and on (table, zone) table_zone:flipstore_client_lookup_seconds_bucket:rate1m{le="+Inf"} >= 10
        for: 1m
        keep_firing_for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p90 of {{ $labels.table }} in zone {{ $labels.zone }} is {{ $value | humanizeDuration }}"
          runbook: docs/reference/runbook.md#flipstoreclientp90high
      - alert: FlipstoreClientErrors
        expr: sum by (table, zone) (rate(flipstore_client_keys_total{result="error"}[5m]))
          / sum by (table, zone) (rate(flipstore_client_keys_total[5m])) > 0.0001
        for: 1m
        keep_firing_for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the lookups of {{ $labels.table }} from zone {{ $labels.zone }} fail"
          runbook: docs/reference/runbook.md#flipstoreclienterrors
      - alert: FlipstoreLookupErrors
        expr: sum(rate(flipstore_gateway_lookup_errors_total[5m])) / sum(rate(flipstore_gateway_lookups_total[5m])) > 0.0001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of gateway lookups fail"
          runbook: docs/reference/runbook.md#flipstorelookuperrors
      - alert: FlipstoreLeaseOverrideActive
        expr: max(flipstore_server_lease_override_remaining_seconds) > 0
        labels: {severity: warning}
        annotations:
          summary: "Servers may answer past their leases for {{ $value | humanizeDuration }}"
          runbook: docs/reference/runbook.md#flipstoreleaseoverrideactive
      - alert: FlipstoreCertificateExpiring
        expr: flipstore_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          runbook: docs/reference/runbook.md#flipstorecertificateexpiring
