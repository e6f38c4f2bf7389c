# page-1: a preview from before a resize started another plan

- **Found by** the test of the dashboard in a browser.
- **How it showed.** Start was pressed on a preview of draining worker-0, and worker-1 was drained.
- **Cause.** A preview's id was a term and a count, and both begin again in each layout.
- **Fix.** The id also holds the incarnation, and the time at which the term began. The latter tells apart two terms that got one number from a ledger that went back.
- **Cost.** Ids are longer.
- **Test.** `PlanningTest.aPreviewOfAnEarlierLayoutStartsNoPlanOfALaterOne`.
