# tools-5: An interrupted `seed` could not be given again

- **Found by** the outside test of the operator's tools.
- **How it showed.** 1 of 24 lanes had its state, and a second `seed` was refused.
- **Cause.** Any one lane's record was taken for the whole.
- **Fix.** `seed` goes on with the lanes that have none. A job that is started after a `seed` that failed, with no second one, still runs with those lanes empty.
- **Cost.** None.
- **Test.** `SeederTest`, which interrupts it after each append

**Ended.** A coordinator now refuses to start while the first lane is seeded and the last is not (`SeedCheck`), so `seed` can still be given again. That costs one question to Kafka at each start. `SeederTest` shows it.
