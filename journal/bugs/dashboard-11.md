# dashboard-11: The page was hard to use by keyboard or on a phone

- **Found by** the outside test of the dashboard.
- **How it showed.** The focus was lost after each command, a step's status had three letters to a line, and times had no zone.
- **Cause.** A disabled or hidden button drops the focus, and the column had no least width.
- **Fix.** Buttons are only marked as busy, and one that goes passes the focus to its heading. The column has a width, and times have zones, apart from the chart's axis. A key that its stage's codec cannot read still shows the codec's own error.
- **Cost.** None.
- **Test.** `DashboardTest.theFocusStaysWithThePlanAndAStepCanBeReadOnAPhone`
