# inflow-5: raising `delete.retention.ms` hid the deletions that were gone already

- **Found by** the outside test of clients and connectors.
- **How it showed.** A job was down for longer than that setting, and an operator raised it before `up`. Both kinds of table kept a deleted row.
- **Cause.** The time unread was compared with the present setting alone.
- **Fix.** A reader records the setting that it sees while it is level (`TombstoneLife`), and goes by the lower of the two.
- **Cost.** Each such reader asks for the setting every 10 s. One that is raised during a stop, in time, can now cost a sweep or a consent.
- **A limit.** If the setting is lowered and raised again within one stop, Kafka keeps no trace of it.
- **Tests.** `TableFeedTest.raisingTheTombstonesRetentionAfterwardsHidesNoDeletion` and `KeyedTablesTest.eventsWaitIfCompactionMayHaveRemovedAnUnreadTombstone`
