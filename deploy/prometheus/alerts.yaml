# Give each Tidewater job a scrape job of its own, since these rules group by the label `job`.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterHasNoLeader
        # A dead job has no series, so a job is known by those of the last day, for as long as it is scraped.
        expr: >-
          (max by (job) (up) and on (job) present_over_time(tidewater_leader[1d]) unless on (job) tidewater_leader == 1)
          or max by (job) (tidewater_leader) == 0
          or absent(tidewater_leader)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator that Prometheus can reach leads."
      - alert: TidewaterBinsHaveNoOwner
        expr: max by (job) (tidewater_running) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some bins have no owner, so their output waits."
      - alert: TidewaterInputIsParked
        expr: max by (job) (tidewater_inputs_parked) > 0
        labels: {severity: critical}
        annotations:
          summary: "A stuck input holds its bin until you give `tidewater skip` or `retry`."
      - alert: TidewaterHasProblems
        expr: max by (job) (tidewater_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "`tidewater status` lists a problem."
      - alert: TidewaterAwaitsSchema
        expr: max by (job) (tidewater_schema_wait_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: "Input waits for a schema. `tidewater schemas` says why."
      - alert: TidewaterRejectsInput
        expr: max by (job, topic, reason) (increase(tidewater_rejects_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Inputs are being rejected. The job's topic of rejects has each one."
      - alert: TidewaterLags
        expr: max by (job, topic) (tidewater_stage_lag_seconds) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A stage is over five seconds behind. `tidewater top` says what it waits for."
      - alert: TidewaterStoreLosesFiles
        expr: max by (job) (increase(tidewater_store_damaged_files_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The store has damaged or lost a checkpoint's file."
