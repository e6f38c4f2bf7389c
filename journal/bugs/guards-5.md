# guards-5: A dry run lost its start time

- **Found by** the outside test of the guards.
- **How it showed.** `plan apply` of a preview made with `--start +1h` moved the bins at once.
- **Cause.** The time was parsed and dropped.
- **Fix.** The preview keeps it.
- **Cost.** None.
- **Test.** `PlanningTest.aPreviewKeepsItsStartTime`
