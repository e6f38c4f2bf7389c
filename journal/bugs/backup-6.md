# backup-6: shared tables were dropped on another Kafka

- **Found by** the outside test of backups.
- **How it showed.** After a restore on new brokers, a join dropped every event, and nothing said so.
- **Cause.** A table whose topic had another id was loaded anew, from an empty topic. A keyed table kept its rows, but loaded the new topic first, so later changes came before earlier events.
- **Fix.** Both kinds keep their rows, and the new topic's records are changes with their own times. The restore names each such table.
- **Not chosen.** Writing the saved rows to the new topic could overwrite changes that producers have sent there.
- **Cost.** A moved table has rows that its topic lacks. A row that a filled new topic lacks is no longer deleted.
- **Test.** `JobRestoreTest.tablesKeepTheirRowsInOtherTopics`.
