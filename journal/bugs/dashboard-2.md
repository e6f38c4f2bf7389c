# dashboard-2: A double click gave a command and its opposite

- **Found by** the outside test of the dashboard.
- **How it showed.** Pause and then resume, six times of six.
- **Cause.** The opposite command took the button's place.
- **Fix.** The page takes one command at a time, and none within 600 ms of the last.
- **Cost.** None.
- **Test.** `DashboardTest.aDoubleClickIsOneCommand`
