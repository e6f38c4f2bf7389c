# B-2, J-36 and the rest of kept-1: a Kafka from a backup needed `--give-up`

- **Found by** a review of the manual and the journal.
- **How it showed.** A job could not go back after a loss that reached back over about 15 minutes. With kept state, surviving input might then be missed or counted twice.
- **Cause.** `PointCatalog.dropSurplus` kept two proven points, although input is kept for a day.
- **Fix.** Older points are thinned out instead, and reach as far as `input-retention`. [The reach of restore points](../reach-of-points.md) has the design and its cost.
- **Test.** `ReachTest`, `PointCatalogTest` and `FullStoreTest`, and `restore-points/full-store.sh` on a real cluster.
