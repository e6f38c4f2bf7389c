# page-6: the dashboard said nothing of a resize

- **Found by** the test of the dashboard in a browser.
- **How it showed.** The page said "running" throughout. Afterwards "Rejected" read 839, while the topic held 13,962.
- **Cause.** The page ignored the status's `resize`, and counts begin at 0 in each layout.
- **Fix.** It shows a resize's step or its failure, and says that the counts begin again.
- **Cost.** None.
- **Test.** `DashboardInTroubleTest`
