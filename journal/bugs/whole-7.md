# whole-7: a stage kept its former code after a loss

- **Found by** 600 new seeds of the simulated run that has everything, in seed 1000010044. By reading, 0.5.0 has it too. It was not run on a cluster.
- **How it showed.** Kafka lost an upgrade's records, and the loss was accepted. One exchange then ran the former version for good, with a clean `status`, and every final savepoint failed with "an upgrade had not begun in all lanes".
- **Cause.** Writers report a lane's versions with each heartbeat until a checkpoint has them. The leader forgets those reports when it accepts a loss, but the evicted writers go on reporting until they hear of that. One such report made the leader believe that the lane had the version, so it never announced it again.
- **Fix.** A report names its writer, and counts only if that writer has a part in the lane and is not evicted. A report from 0.5.0 names none, and is believed.
- **Not chosen.** The number of the lane's rollback in the report. An evicted writer reads the ledger too, so it could give the new number with its old cursors.
- **Cost.** A few bytes in a message that is sent only during an upgrade.
- **Test.** `UpgraderTest.aWriterWithNoPartInALaneDoesNotSpeakForIt`. The seed passes with the fix.
