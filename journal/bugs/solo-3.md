# solo-3: A power cut just after a roll had a lone broker wait for an operator

- **Found by** the outside test of a lone broker's power cuts. The fix of [segments-2](segments-2.md) had caused it.
- **How it showed.** The power was cut just after the pulse's segment rolled. The broker said that the closed segment was cut short, and waited for `go-on-without`.
- **Cause.** `SegmentList` synced the closed segment's size before Kafka had synced the segment.
- **Fix.** A roll of a listed log syncs the closed segment first.
- **Cost.** In an unsynced topic, that partition's appends wait for this sync at each roll. It was not measured.
- **Test.** `SegmentListTest`
