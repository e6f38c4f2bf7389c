# change-1: a resize took a live exchange for one of its new topics

- **Found by** the outside test of resizes and upgrades.
- **How it showed.** A job with the stages `by-shop` and `by-shop.2` counted 2,445 payments as 2,954 after a resize. A cancelled resize deleted the live topic `shop.exchange.by-shop.2`, and the job did not start again.
- **Cause.** A layout names its topics by adding its number, and the first adds none. The resize took every name that the job had already for a topic that both layouts share, and the tidying deleted by name.
- **Fix.** A resize skips each number in which any topic `JOB.*` ends, and a restore each in which one of the replaced job does (`TopicNames`). A version that names one of the numbered topics is refused, and so is another job that names a successor's. The store records the names and ids of each layout's own topics, and only those are deleted.
- **Not chosen.** Refusing names that end in a number would break programs that the manual allows. Another separator cannot help, since stages may have every character that Kafka takes.
- **Cost.** A resize that 0.5.0 began has no such record, so its leftover topics stay. So do empty ones, if the leader dies while it makes them and the resize is then cancelled.
- **Tests.** `TopicNamesTest`, `ResizeProgressTest.aNumberIsSkippedIfATopicHasItAlready` and `AmendmentsTest.onlyTheVeryTopicsThatALayoutMadeAreLeftToDelete`.
