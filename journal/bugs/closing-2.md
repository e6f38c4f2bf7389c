# closing-2: a restore on the same Kafka dropped the changes that a table had read ahead

- **Found by** the last outside test of the fixes to tables.
- **How it showed.** A job had shared tables with delays of 40 s and 2 s. A row of the first changed twice, and Kafka compacted the first change. After an offline savepoint and a restore, that change never took effect.
- **Cause.** The restore kept the prospects of [inflow-3](inflow-3.md) only for another topic, and otherwise read the topic again. A savepoint of a running job had none at all.
- **Fix.** Both kinds of savepoint have the prospects. For the same topic, the restore writes them to the new table log as prospects, and the first leader goes on with them as after any change of leader.
- **Not chosen.** Making them plain changes, as for [another Kafka](rows-1.md), would have made a healthy job's restore wait for up to an hour.
- **Cost.** A savepoint grows by up to 32 MiB for each table that reads ahead, and the restore writes the rows twice.
- **What it leaves.** The changes are read again if the restore changes that table's delay, since their times no longer hold. So they are if it adds a table while a lagging lane has yet to meet earlier changes. `status` reports it if Kafka has compacted one of them.
- **On a real cluster,** the script that found it now gets the right row.
- **Tests.** `OfflineTablesTest.onTheSameTopicTheyWaitForTheFirstLeaderAndSettleNoTime` and the two cases after it.
