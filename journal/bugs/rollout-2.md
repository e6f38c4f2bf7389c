# rollout-2: a keyed table's change that 0.5.0 had copied brought a replaced row back

- **Found by** the outside test of upgrades, after a reading of the code had suspected it.
- **How it showed.** Under 0.5.0 a row was written from a clock that was 75 s ahead. After the upgrade a later change replaced it, and once the first timestamp had passed, the old row was back for good.
- **Cause.** The old copy waited with no place, and a join applied such a change whatever had come since.
- **Fix.** For an hour after the sixth rules begin, a key remembers that it has had a change with a place, as it does after a restore. A change with no place is then dropped, since it was copied before any that has one.
- **Found beside it.** In that hour after a restore, every changed key set its timer for the same millisecond. Each now waits for an hour from its own change, and has one timer for each partition.
- **Cost.** In that hour, each change writes two more cells. An old change of another partition loses too, although its timestamp is later.
- **Tests.** `LatestRowsTest` and `ChangeOrderTest`. A first test in the simulator passed without the fix, since its old job gave changes places too.
