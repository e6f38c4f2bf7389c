# users-1: after an outage, a bridge believed a record from a fast clock

- **Found by** the outside test of the clients and connectors.
- **How it showed.** One record was stamped 15 s ahead while the only worker was down for 18 s. Then 231 of 381 good records counted late, and 14 windows fell into one. With no outage none did.
- **Cause.** `Dating` held a stamp against the clock at the time of reading, and asked the following records only about a leap of over an hour.
- **Fix.** Unless a record was seen to arrive within a second of its stamp, they are asked about any leap of over a second. It takes the time of the record before it, as it would have live, if it would make
  three or more of them late, those are in order without it, and they outnumber the ones that agree with it up to there.
- **What is left.** Kafka does not keep when such a record was written. So a right record that is followed by several slow ones looks the same, and when read late it now counts early, where before they all counted late ([dated-2](dated-2.md)).
  A fast record with fewer than three after it is still believed.
- **Cost.** History whose records are over a second apart is fetched twice. `Witnesses` no longer fetches a partition's end again for each of its last 500 records.
- **Tests.** `FerryTest.aRecordFromAFastClockMakesNoOtherLateWhenItIsReadAfterAnOutage` and `aFewLateRecordsOutvoteNoOther`.

**Ended in 0.5.0** by [declared time](../declared-bridge-time.md). `Dating` is gone, and no record is judged by its neighbours.
