# For `promtool test rules`.
rule_files: [alerts.yml]
evaluation_interval: 25s # as in life, rules are not evaluated at the moment of a scrape
tests:
  - name: a healthy pool, with quick reclaims and one manager that is cut off
    interval: 1m
    input_series:
      - {series: 'tenure_host_leaked_blocks{instance="a", host="h"}', values: 0x30}
      - {series: 'tenure_host_unchecked_blocks{instance="a", host="h"}', values: 0x30}
      - {series: 'tenure_host_unchecked_blocks{instance="b", host="h"}', values: 9x30}
      - {series: 'tenure_sweep_wait_seconds{instance="a", device="0"}', values: 0.2x30}
      - {series: 'tenure_fence_to_free_seconds_count{instance="a"}', values: 0+3x30}
      - {series: 'tenure_fence_to_free_seconds_bucket{instance="a", le="10"}', values: 0+3x30}
      - {series: 'tenure_device_rejections_total{device="0"}', values: 7x30}
      - {series: 'tenure_device_reachable{instance="a", device="0"}', values: 1x30}
      - {series: 'tenure_device_reachable{instance="b", device="0"}', values: 0x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: refusals, at Prometheus's default of a scrape a minute
    interval: 1m
    input_series:
      - {series: 'tenure_worker_refusals_total{job="tenure", reason="full"}', values: 0+5x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenurePoolFull", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 1}]

  - name: everything goes wrong, and two managers raise each alert once
    interval: 1m
    input_series:
      - {series: 'tenure_host_leaked_blocks{instance="a", host="h"}', values: 2x30}
      - {series: 'tenure_host_leaked_blocks{instance="b", host="h"}', values: 2x30}
      - {series: 'tenure_host_unchecked_blocks{instance="a", host="h"}', values: 9x30}
      - {series: 'tenure_sweep_wait_seconds{instance="a", device="0"}', values: 0+60x30}
      - {series: 'tenure_fence_to_free_seconds_count{instance="a"}', values: 4x15 5x15}
      - {series: 'tenure_fence_to_free_seconds_bucket{instance="a", le="10"}', values: 4x30}
      - {series: 'tenure_device_rejections_total{device="0"}', values: 0x18 1x12}
      - {series: 'tenure_device_reachable{instance="a", device="0"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TenureBlocksLeaked"}', value: 1}
          - {labels: '{alertname="TenureLeakCheckIncomplete"}', value: 1}
          - {labels: '{alertname="TenureReclaimStuck"}', value: 1}
          - {labels: '{alertname="TenureReclaimSlow"}', value: 1}
          - {labels: '{alertname="TenureAccessesRejected"}', value: 1}
          - {labels: '{alertname="TenureDeviceUnreachable"}', value: 1}

  - name: one namespace stops hitting and one device stays busy, beside some that are steady, idle or briefly in trouble
    interval: 1m
    input_series:
      - {series: 'tenure_cache_lookups_total{cache_namespace="falls", result="remote_hit"}', values: 0+600x40 24000x20}
      - {series: 'tenure_cache_lookups_total{cache_namespace="falls", result="miss"}', values: 0+600x60}
      - {series: 'tenure_cache_lookups_total{cache_namespace="low", result="local_hit"}', values: 0+60x60}
      - {series: 'tenure_cache_lookups_total{cache_namespace="low", result="miss"}', values: 0+600x60}
      - {series: 'tenure_cache_lookups_total{cache_namespace="idle", result="local_hit"}', values: 0+600x40 24000x20}
      - {series: 'tenure_cache_lookups_total{cache_namespace="idle", result="miss"}', values: 0+1x60}
      - {series: 'tenure_cache_sets_total{cache_namespace="falls", result="failed"}', values: 0x40 0+60x20}
      - {series: 'tenure_cache_sets_total{cache_namespace="falls", result="stored"}', values: 0+60x60}
      - {series: 'tenure_cache_sets_total{cache_namespace="low", result="failed"}', values: 0+1x60}
      - {series: 'tenure_cache_sets_total{cache_namespace="low", result="stored"}', values: 0+60x60}
      - {series: 'tenure_agent_busy_refusals_total{device="0"}', values: 0+5x60}
      - {series: 'tenure_agent_busy_refusals_total{device="1"}', values: 0x57 900x3}
    promql_expr_test:
      - expr: count by (alertname, cache_namespace, device) (ALERTS{alertstate="firing"})
        eval_time: 59m
        exp_samples:
          - {labels: '{alertname="TenureCacheHitRateFell", cache_namespace="falls"}', value: 1}
          - {labels: '{alertname="TenureCacheSetsFail", cache_namespace="falls"}', value: 1}
          - {labels: '{alertname="TenureDeviceBusy", device="0"}', value: 1}

  - name: a device with no memory for any block
    interval: 1m
    input_series:
      - {series: 'tenure_device_size_blocks{device="0"}', values: 0x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TenureBackingMemoryShort", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 1}]
