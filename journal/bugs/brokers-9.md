# brokers-9: of two brokers, broker 0's disk could not be replaced

- **Found by** the outside test of the brokers.
- **How it showed.** Broker 0 founded a new cluster on an empty disk, and broker 1, which had every record, was refused.
- **Cause.** Broker 0 was the only controller, so the metadata had one voter's copy.
- **Fix.** Both are controllers. An existing cluster of two takes that over at its restart, which was run from 0.3.0 with broker 1 first.
- **Cost.** Broker 0 cannot start without broker 1. Writes needed both already.
- **Test.** `ColdStartTest.ofTwoBrokersAnEmptyOneWaitsForTheOtherAndJoinsItsCluster`.
