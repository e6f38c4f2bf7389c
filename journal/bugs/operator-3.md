# operator-3: `accept-loss` applied events twice although Kafka had them all

- **Found by** the outside test of the operator's tools.
- **How it showed.** Kafka was started on an old disk by mistake, and then on the right one. After the acceptance, 6,000 events gave 6,624 outputs, and over 200 were counted twice.
- **Cause.** The acceptance never looked again, and took all after the missed landmark for new input.
- **Fix.** `Recheck` looks for that landmark by its content, and for those of the lane's page and checkpoints. If all are there, the partition gets no rewind. Otherwise the search starts from the earliest lost one.
- **What stays.** The job still waits for the command, and the loss stays listed: whatever producers sent to the wrong disk is gone.
- **Cost.** A few requests in an acceptance.
- **Test.** `AcceptedLossTest.nothingIsRepeatedOnceTheRightDiskIsBack`
