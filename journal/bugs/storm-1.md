# storm-1: one missing file on one broker made aborted input count

- **Found by** the outside check of clients' requests.
- **How it showed.** A transaction was open when the cluster was stopped, and one broker then lost the source's `.snapshot` file. Once that broker led, it served the records as stable, and the job counted them though they were aborted.
- **Cause.** After a clean stop, Kafka takes a log without a snapshot to have no producers. So it also forgets their sequences, and would log a retry twice.
- **Fix.** `Triage` removes the marker of the clean stop if a log that has batches has no snapshot from its last segment on. Kafka then reads the producers from the batches. A lone broker does the same.
  Kafka itself deals with a snapshot that is damaged or out of date.
- **Not chosen.** Removing the marker at every start would have Kafka distrust every replica after each planned stop.
- **Cost.** Two more listings of each log's folder at a start. With the file missing, the start is like one after a crash.
- **Test.** `ProducerSnapshotsTest`.
