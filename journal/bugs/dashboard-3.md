# dashboard-3: Lag was 0 in an outage

- **Found by** the outside test of the dashboard.
- **How it showed.** With every worker or two brokers dead, the page said "Lag 0 ms", and no problem named Kafka.
- **Cause.** The highest of no reports was 0.
- **Fix.** The page says "unknown" unless the job is running. The page, `status` and the metrics give no figures for a worker that is down. A worker's wait for the log counts as lag, and a leader names its own ([guards-1](guards-1.md)). A dead broker or spare coordinator that stops nothing still shows nowhere: see E1.
- **Cost.** None.
- **Test.** `DashboardTest.whatIsNotKnownIsNotShownAsZero`
