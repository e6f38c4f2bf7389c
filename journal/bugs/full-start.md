# full-start: a start on a full disk emptied a sound log

- **Found by** reading Kafka's reports (KAFKA-21629).
- **How it showed.** After a crash, Kafka recovers each log's last segments and writes a snapshot of the producers. With that file leading to `/dev/full`, a log of three synced records came up empty, and with no error.
  A trio's disks hold the same partitions and so fill together, which would leave no copy.
- **Not shown with a whole broker.** A lone one of 0.6.0 on a small file system, with 0 to 16 pages free, failed at another write or started well, and kept its records. So the room has to run out between two writes of a start.
- **Cause.** `LogLoader.recoverLog` takes any `IOException` for damage. It cuts the segment to nothing and deletes the later ones. That comes after `Triage` has vouched for the disk.
- **Fix.** `LogRecovery` removes that handler, so the start fails and the files stay. Real damage raises other exceptions, and is cut as before.
- **Not chosen.** Kafka 4.4.1 has a fix, but was not on Maven Central. Checking for room before the start would be a guess at how much Kafka needs, and would miss other failures to write.
- **Test.** `LogRecoveryTest`.
