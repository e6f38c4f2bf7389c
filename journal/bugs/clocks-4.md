# clocks-4: a coordinator whose clock was far ahead could stop reaching Kafka with its admin client

No output was wrong, and nothing was lost.

- **Found by** [the outside check](../release-check-0.5.0.md), with seed 99003.
- **How it showed.** A resize stayed `DIVIDING` for 110 s with no fault, until the script cancelled it. `status` listed no problem for that. The leader logged twice, a minute apart:
  "A step of the resize is tried again: … Timed out waiting for a node assignment. Call: listOffsets". Its clock had been eight days ahead for 13 s, and was set right 69 s before the division began.
- **Likely cause.** Kafka's admin client times idle connections and its waits to reconnect by the wall clock. A connection that it closes while the clock is ahead would then not be opened until that time comes again. This is an inference.
- **Alone.** `testing/outside-check/stuck-admin.py` steps the clock of a stock admin client beside three sound brokers. It got the same error in one of four tries with a step of 600 s,
  and in none of four each with no step, 45 s and eight days. So it shows the bug only by chance.
- **What else may wait.** Trimming and the watch on topics' settings use that client too. Other runs logged the same error for both, which was not traced.
- **Fix.** `AdminLink` replaces the client after any timeout, and whenever the wall clock has stepped by over five seconds against the monotonic one. A call that is waiting then fails and is tried again. Every worker's `RecordWatch` gains the same.
- **Cost.** Calls of other threads that are under way on the replaced client fail too.
- **Test.** `AdminLinkTest`. It uses a stand-in for Kafka's client, since the real one shows the bug only by chance.
