# record-4: a sink's lost output was not sent again if the writer had gone on

- **Found by** the outside test of the core.
- **How it showed.** A sink's partition went back while input flowed. After `accept-loss`, 1,080 of 7,176 inputs had no output.
- **Cause.** The writer's next batch reached the sink before it noticed. The scan took each bin's highest ordinal for proof of all before it.
- **Fix.** What old tenures appended after the loss counts for no cut. The replay sends each record that the sink does not hold, by the comparison of [K2-8](K2-8.md).
- **Failed attempt.** Doubting all output since the checkpoint gave repeats in 2 of 500 seeds in which every partition went back.
- **Cost.** The records that fill the gap come after that one batch, so a key's outputs there are out of order. Their ordinals tell. It needs format 4, and does not cover a bridge's rejects.
- **Test.** `AcceptedLossTest.aSinksLostOutputIsSentAgainThoughLaterOutputHasReachedIt`

**A key's order** now holds too. Once an output of a key is sent again, so are [its later ones](../order-of-repeats.md), which costs those repeats. `accept-loss` lists where they may be, and `verify` allows only those that follow an earlier ordinal.
The tests are `SinkLossTest.outputThatIsSentAgainKeepsItsKeysOrder`, `SmallHistoriesTest`, the invariant `OneAnswerStands`, and the model of `going-back/run`.
