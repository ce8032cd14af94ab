# Run with: promtool test rules deploy/prometheus/alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: every alert is inactive on a healthy cluster and fires after a fault at minute 90
    interval: 1m
    input_series:
      - {series: 'up{job="flipstore", instance="s"}', values: 1x90 0x90}
      - {series: 'up{job="other", instance="o"}', values: 0x180}
      - {series: 'flipstore_coordinator_missing_copies{zone="a"}', values: 0x90 1x90}
      - {series: 'flipstore_server_lease_remaining_seconds{instance="s"}', values: 1790x90 500x90}
      - {series: 'flipstore_server_heartbeat_age_seconds{instance="s"}', values: 1x90 1300x90}
      - {series: 'flipstore_server_disk_free_bytes{instance="s"}', values: 500x90 50x90}
      - {series: 'flipstore_server_disk_used_bytes{instance="s"}', values: 500x90 950x90}
      - {series: 'flipstore_server_disks_unavailable{instance="s"}', values: 0x90 1x90}
      - {series: 'flipstore_server_damaged_files_total{instance="s"}', values: 0x90 0+1x90}
      - {series: 'flipstore_server_lease_override_remaining_seconds{instance="s"}', values: 0x90 600x90}
      - {series: 'flipstore_certificate_expiry_timestamp_seconds{instance="s"}', values: 9000000x90 90000x90}
      - {series: 'flipstore_coordinator_is_leader{instance="c0"}', values: 1x90 0x90}
      - {series: 'flipstore_coordinator_has_quorum{instance="c0"}', values: 1x90 0x90}
      - {series: 'flipstore_coordinator_has_quorum{instance="c1"}', values: 1x180}
      - {series: 'flipstore_coordinator_has_quorum{instance="c2"}', values: 1x180}
      - {series: 'flipstore_coordinator_deadline_slack_seconds{table="t"}', values: 900x90 100x90}
      - {series: 'flipstore_coordinator_last_swap_failed{table="t"}', values: 0x90 1x90}
      - {series: 'flipstore_coordinator_coverage_ratio{table="t", zone="a"}', values: 1x90 0.9x90}
      - {series: 'flipstore_coordinator_servers{health="serving", zone="a"}', values: 4x90 3x90}
      - {series: 'flipstore_coordinator_servers{health="lost", zone="a"}', values: _x91 1x90}
      - {series: 'flipstore_coordinator_build_age_seconds{table="t"}', values: 86400x90 172800x90}
      - {series: flipstore_gateway_lookups_total, values: 0+1000x180}
      - {series: flipstore_gateway_lookup_errors_total, values: 0x90 0+1x90}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="0.002"}', values: 0+950x90 85500+800x90}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="0.005"}', values: 0+995x90 89550+900x90}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="0.04"}', values: 0+1000x180}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="+Inf"}', values: 0+1000x180}
      - {series: 'flipstore_client_lookup_seconds_count{table="t", zone="b"}', values: 0+1000x180}
      - {series: 'flipstore_client_keys_total{table="t", zone="b", result="hit"}', values: 0+1000x180}
      - {series: 'flipstore_client_keys_total{table="t", zone="b", result="error"}', values: 0x90 0+1x90}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="idle", zone="b", le="0.04"}', values: 0+1x180}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="idle", zone="b", le="+Inf"}', values: 0+1x180}
      - {series: 'flipstore_client_lookup_seconds_count{table="idle", zone="b"}', values: 0+1x180}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 89m, exp_samples: []}
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 170m
        exp_samples: [{labels: "{}", value: 19}]
  - name: the latency alerts fire with a scrape interval of 15s, and end when the series do
    interval: 15s
    input_series:
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="0.001"}', values: 0+300x40 12000x40 stale}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="0.04"}', values: 0+300x81 stale}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="+Inf"}', values: 0+300x81 stale}
    promql_expr_test: &latency_alerts
      - {expr: 'ALERTS{table="t"}', eval_time: 10m, exp_samples: []}
      - expr: count(ALERTS{table="t", alertstate="firing"})
        eval_time: 14m
        exp_samples: [{labels: "{}", value: 2}]
      - {expr: 'ALERTS{table="t"}', eval_time: 30m, exp_samples: []}
  - name: the latency alerts fire with a scrape interval of 61s, and end when the series do
    interval: 61s
    input_series:
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="0.001"}', values: 0+1200x10 12000x10 stale}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="0.04"}', values: 0+1200x21 stale}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="+Inf"}', values: 0+1200x21 stale}
    promql_expr_test: *latency_alerts
  - name: the latency alerts fire with a scrape interval of 120s, and end when the series do
    interval: 120s
    input_series:
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="0.001"}', values: 0+2400x5 12000x5 stale}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="0.04"}', values: 0+2400x11 stale}
      - {series: 'flipstore_client_lookup_seconds_bucket{table="t", zone="b", le="+Inf"}', values: 0+2400x11 stale}
    promql_expr_test: *latency_alerts
