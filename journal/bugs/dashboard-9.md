# dashboard-9: A handoff showed as a burst of events, and idleness as lag

- **Found by** the outside test of the dashboard.
- **How it showed.** At a steady 800 events/s the page showed up to 12,118. With no input, later stages were ever further "behind".
- **Cause.** A new owner counted what it had replayed as a follower. A stage's time stands still while nothing needs it.
- **Fix.** The count starts with the tenure. With no input and no problem, the page gives the stage's time and says so.
- **Cost.** None.
- **Test.** `ReportedLoadTest.whatAFollowerHasReplayedIsNotItsLoad` and `DashboardTest.whatIsNotKnownIsNotShownAsZero`
