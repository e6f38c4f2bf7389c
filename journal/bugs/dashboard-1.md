# dashboard-1: Cancel cancelled another plan

- **Found by** the outside test of the dashboard.
- **How it showed.** In four tries of six, a plan that had just been chosen in the menu stayed, and the other was cancelled.
- **Cause.** The buttons acted on the plan of the last poll, and the panel changed plans by itself.
- **Fix.** The panel keeps its plan until the operator chooses or starts another, and has no buttons until that has come. Its heading has the id, and Cancel asks first, by that name.
- **Cost.** None.
- **Test.** `DashboardTest.aCommandIsForThePlanThatWasChosen`
