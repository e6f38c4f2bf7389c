# LESS-2: three racks made `replicated` the default

- **Found by** the review of the manual's promises.
- **How it showed.** With brokers in three racks a job was not synced unless its operator asked, so a power cut could lose acknowledged input.
- **Cause.** Safety was inferred from the racks' names. They say nothing of power, and two replicas may be all that has a record.
- **Fix.** The default is always `synced`. Existing jobs keep what their record says.
- **Cost.** New jobs in three racks have the latency of `synced`, unless they set `durability = replicated`.
- **Test.** `RacksTest`.
