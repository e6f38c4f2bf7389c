# page-10: the read-only token was told that no leader answers

- **Found by** the test of the dashboard in a browser.
- **How it showed.** The real reason came after that false one.
- **Cause.** Every failed call got the same banner.
- **Fix.** A refusal is shown by itself. A key of the wrong kind is still explained under the name `error`, in words that are true.
- **Cost.** None.
- **Test.** `DashboardTest.theReadOnlyTokenIsToldOnlyWhyItIsRefused`
