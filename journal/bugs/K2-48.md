# K2-48: Two runs of the slow-store trial ended with moves under way

- **Found by** [`experiments/slow-store`](../slow-store.md), with seeds 1 and 2 at bde1a08.
- **How it shows.** The check that moves end failed. In one run `status` counted three steps that `moves` had not listed.
- **Cause.** A race in the check fits: it took its last look just as the leader began to refill returned workers. The simulator shows that a job looks settled before that refill begins. The two runs themselves cannot be replayed.
- **What was tried.** Since 1e9a9e9 the check looks again if the leader begins a plan during its last look. Seed 2 was run once more, on 0.4.0: all 820 steps had ended, with no second look,
  so the race did not come up. The checker then stopped at a forward's header that it could not read, and gave no verdict. That run also had no combined totals, which was not traced.
- **Test.** `ReturningWorkersTest` brings back one to three of four workers with a store that takes up to 3 s. At every look `status` counts the steps that `moves` lists, and all of them complete. It found no fault in the product.
