# All is well for ten minutes, and then everything goes wrong.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'tidewater_leader{job="t", instance="spare"}', values: 0x21}
      - {series: 'tidewater_leader{job="t"}', values: 1x10 0x10}
      - {series: 'tidewater_running{job="t"}', values: 1x10 0x10}
      - {series: 'tidewater_inputs_parked{job="t"}', values: 0x10 1x10}
      - {series: 'tidewater_problems{job="t"}', values: 0x10 2x10}
      - {series: 'tidewater_rejects_total{job="t", topic="in", reason="late"}', values: 7x10 8+1x10}
      - {series: 'tidewater_stage_lag_seconds{job="t", topic="in"}', values: 0x10 9x10}
      - {series: 'tidewater_store_damaged_files_total{job="t"}', values: 0x10 1x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TidewaterHasNoLeader"}', value: 1}
          - {labels: '{alertname="TidewaterBinsHaveNoOwner"}', value: 1}
          - {labels: '{alertname="TidewaterInputIsParked"}', value: 1}
          - {labels: '{alertname="TidewaterHasProblems"}', value: 1}
          - {labels: '{alertname="TidewaterRejectsInput"}', value: 1}
          - {labels: '{alertname="TidewaterLags"}', value: 1}
          - {labels: '{alertname="TidewaterStoreLosesFiles"}', value: 1}
  # One of two jobs dies, as does a service that is not Tidewater's.
  - interval: 1m
    input_series:
      - {series: 'up{job="alive"}', values: 1x21}
      - {series: 'tidewater_leader{job="alive"}', values: 1x21}
      - {series: 'up{job="dead"}', values: 1x10 0x10}
      - {series: 'tidewater_leader{job="dead"}', values: 1x10 stale}
      - {series: 'up{job="other"}', values: 1x10 0x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TidewaterHasNoLeader", job="dead"}', value: 1}
