# upkeep-1: kept state lost totals

- **Found by** the outside test of the operator's tools.
- **How it showed.** After `accept-loss --keep-state`, a later stage that gets totals added up 45,748 of 50,000, with a clean `status`.
- **Cause.** An exchange spared a record only if its header listed a kept bin. A sender lists each bin only in its first total, so the other keys' totals were passed over, and nobody sent them again.
- **Fix.** A total is judged by the block and the time in its cause. Rollbacks from before format 6 keep their rule, so that they replay as they did.
- **Cost.** None in steady state.
- **Test.** `KeptTest`.

A total that kept bins share with others is spared whole. If such another bin's replay gives its result another key, that result would count under both.
A sum cannot be taken apart, and the kept bins cannot compute their part again without the lost input. So `--keep-state` now searches the exchange for such a total, and refuses until that partition is given up.
It searches only if a sender's lane has kept bins and more than one checkpoint. `KeptStateTest.aTotalThatKeptBinsShareWithOthersIsGivenUpOnlyByName` shows it.

## Why the rest cannot be ended

After `--give-up`, the result does count twice, which `SharedTotalTest` shows and is expected to. Take a kept bin A, another bin B, and a total of 2. B's replay gives one result under another key.

1. In one history, A and B each gave 1, and a lost input had changed the key of B's result.
2. In the other, A gave 2, and a lost input had put B's timer off, so that B had sent nothing yet.

The lost inputs are gone, A's checkpoint is from after it sent its part, and B's is from before the loss. So both histories can leave the same bytes. Counting B's result is wrong in the first, and dropping it is wrong in the second.
Only a total that lists each bin's part could tell them apart. It would be as large as the values that it replaces, so it would end combining. Going back without `--keep-state` is exact.
