# dashboard-4: A frozen coordinator's page looked live

- **Found by** the outside test of the dashboard.
- **How it showed.** Old figures stood for 11 s, the leader was never found, and `tidewater dashboard` printed the frozen address again.
- **Cause.** Only a call's time-out marked the page, and commands had none.
- **Fix.** Figures are dimmed after 3 s, with links to the other coordinators. Commands time out. `dashboard` prints the shared address only if that answers, which no test covers.
- **Cost.** None.
- **Test.** `DashboardTest.aFrozenCoordinatorsPageSaysSoAndLeadsToAnother`
