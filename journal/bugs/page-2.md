# page-2: a resize dropped a scheduled plan in silence

- **Found by** the test of the dashboard in a browser.
- **How it showed.** A rebalance for the next day was gone after a resize, and an open page still listed it.
- **Cause.** A plan names the bins of one layout, and lies in its ledger.
- **Fix.** A resize is refused, or fails, while a plan is scheduled for over a minute later. The manual says that other plans end with the layout.
- **Cost.** The operator cancels the plan, and makes it again.
- **Test.** `ResizeProgressTest.aScheduledPlanIsNotDroppedInSilence`.
