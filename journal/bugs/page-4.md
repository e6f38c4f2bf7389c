# page-4: a failed command's error vanished

- **Found by** the test of the dashboard in a browser.
- **How it showed.** It went after 1.6 s, when the connection came back, and the command had not been carried out.
- **Cause.** The page cleared the error together with the banner for a lost connection.
- **Fix.** An error stays until it is dismissed, or another command is given.
- **Cost.** None.
- **Test.** `DashboardTest.aFailedCommandsErrorOutlastsALostConnection`
