# inflow-6: a shared table passed over compacted values in silence

- **Found by** the outside test of clients and connectors.
- **How it showed.** While no leader ran, a key changed three times, and Kafka compacted the first two. The backlog got the row from before them, and `status` was clean.
- **Cause.** A hole that is too young to have held a tombstone was [taken as harmless](../gaps-in-outside-topics.md), with no report.
- **Why no fix exists.** The values are gone, and nothing shows which keys they had. Waiting cannot bring them back, and each key is right again at its surviving change.
- **What changed.** `status` reports it, `verify` says that it cannot judge the table, and the manual states it.
- **Test.** `TableFeedTest.aValueThatWasCompactedUnreadIsReported`
