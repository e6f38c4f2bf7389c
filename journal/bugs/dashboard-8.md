# dashboard-8: Plans were not shown as they were

- **Found by** the outside test of the dashboard.
- **How it showed.** The panel became another plan, one with steps rolled back was a green "finished", one for later was "running", and schedules showed nowhere.
- **Cause.** The page showed the stored state alone, of the newest plan.
- **Fix.** It keeps its plan, names the others that are pending, says "scheduled" or how many steps rolled back, and lists the schedules.
- **Cost.** None.
- **Test.** `DashboardTest.thePanelKeepsItsPlanWhenThatEndsAndSaysHowItEnded`
