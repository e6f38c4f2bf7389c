# wire-1: with arrival time, a partition's records reached a later stage out of order

- **Found by.** The second outside test of clients and connectors.
- **Symptom.** After a `keyBy`, offsets of one partition went back 145 times in 2,000 records.
- **Cause.** Copies of one millisecond went by their home lanes' numbers.
- **Fix.** From format 6 on, such a copy waits for its lane's next millisecond (`Timing.AFTER_ARRIVAL`), and so goes by its original's partition and offset. Changing only the cause would not do, since a bin would then apply a key's records in another order than later stages see.
- **Cost.** Each such record passes through its bin's agenda and waits about 1 ms. Each busy lane gets up to one more frontier record a millisecond.
- **The rest.** Records of different keys still changed places if two ferries copied them, side by side or across a takeover, since each dated them when it read them. All ferries now follow [one log of arrivals](../arrival-log.md), which also has the cost.
- **Test.** `ArrivalOrderTest`, with one ferry, with two, and with kills while copies are under way.
