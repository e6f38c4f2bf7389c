# console-5: a dead job raised no alert

- **Found by** the outside test of the guards and the console.
- **How it showed.** With two jobs in one Prometheus, killing one raised nothing.
- **Cause.** `absent` is empty while any job has the series.
- **Fix.** The rule also fires for a scrape job that had the series within a day, and has no leader now.
- **Cost.** The alert ends after a day. Matching scrape jobs by their names was rejected, since users choose those.
- **Test.** `deploy/prometheus/alerts-test.yaml`
