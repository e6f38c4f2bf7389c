# slices-1: A refill undid an operator's move

- **Found by** the outside test of K1-17's fix.
- **How it showed.** Two workers restarted and got their bins by takeover. An operator later moved all of one's bins away, and an unasked rebalance moved some back.
- **Cause.** K1-17's fix tries a refill again for a returned writer that has no bins and was in no plan. One that got its share by takeover was in no plan either.
- **Fix.** `RejoinDelay` ends the tries once it has seen the writer with bins.
- **Test.** `ReturningWorkersTest.oneThatGotItsShareByATakeoverStaysEmptyOnceAnOperatorMovesItsBinsAway`.
