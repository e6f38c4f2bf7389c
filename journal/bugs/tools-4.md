# tools-4: A daily rebalance that was missed by hours ran at the next start

- **Found by** the outside test of the operator's tools.
- **How it showed.** A plan for 15:28 handed its bins over at 23:24.
- **Cause.** The hour of grace held only for plans that had yet to be made.
- **Fix.** `Expiry` applies it to stored ones too, unless a step has completed within the last hour.
- **Cost.** None.
- **Test.** `PlanningTest.aDaysPlanThatWasMadeIsLeftOutIfItsTimeIsMissedByHours`
