# K2-48: Two runs of the slow-store trial ended with moves under way

**Open.**

- **Found by** [`experiments/slow-store`](../slow-store.md), with seeds 1 and 2 at bde1a08.
- **How it shows.** The check that moves end failed. In one run `status` counted three steps that `moves` had not listed.
- **Cause.** Probably a race in the check, which took its last look just as the leader began to refill returned workers. That is not shown.
- **What was tried.** No fix was tried.
- **Test.** None yet.
