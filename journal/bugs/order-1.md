# order-1: A good input was rejected once its key's state was cold

- **Found by** the outside test of the fixes to calls.
- **How it showed.** An input that reads each pair of 3,500 map entries was answered while they were in memory, and rejected for its time once they were not. 0.3.0 answered both.
- **Cause.** The fix of [jobs-11](jobs-11.md) read a cold cell from the disk again each time.
- **Fix.** `WaitedCells` keeps up to 8 MiB of what one call has waited for. A call that reads more than that again and again can still be rejected only because its state is cold.
- **Cost.** Up to 8 MiB of each writer's heap, during such a call.
- **Test.** `LargeInputsTest.aCallWaitsForEachColdCellOnlyOnce`

**Ended in 0.5.0** by [parking](../parking.md). A call that takes too long parks its bin, and its input is not rejected.
