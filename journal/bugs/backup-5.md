# backup-5: the steps of a move made good input late

- **Found by** the outside test of backups.
- **How it showed.** Producers switched to the new Kafka before the final savepoint, as the manual allowed. All that they sent until its time was rejected as late.
- **Cause.** The old job's time runs on to the cut, and the restore did not look at the new topic's timestamps.
- **Fix.** The manual's steps stop the producers first. A restore refuses a topic with earlier timestamps, and names the way on: with `--early-input TOPIC=count`, `TableStamps` dates those records at the savepoint's time.
- **Not chosen.** Counting them unasked would put them into the wrong windows in silence. They cannot count at their own times, because the old job has sent the results of those windows.
- **Cost.** The restore reads the new topic's records twice, if it is bridged by own timestamps.
- **Test.** `AnotherKafkaTest.recordsFromBeforeTheSavepointCountOnceTheOperatorSaysSo`.
