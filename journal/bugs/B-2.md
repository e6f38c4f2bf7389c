# B-2: a Kafka from a backup needs `--give-up`

- **Found by** a review of the manual and the journal.
- **How it showed.** A job cannot go back after a loss that reaches back over about 15 minutes. With kept state, surviving input may then be missed or counted twice. J-36 and the rest of [kept-1](kept-1.md) are the same bug.
- **Cause.** `PointCatalog.dropSurplus` keeps two proven points, although input is kept for a day.
- **Fix.** None has been tried yet. The plan is to keep a point for each of the last two hours and each quarter of `input-retention`. That may cost seven more copies of the state, so it needs a setting, and older points must give way in a full store.
- **Test.** `OpenLossBugsTest.restorePointsReachAsFarBackAsTheInput` is expected to fail.
