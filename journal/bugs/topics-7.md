# topics-7: a broker's fast clock brought a keyed table's old rows back

- **Found by.** The outside test of topics and connectors.
- **Symptom.** Ten rows that a broker 20 s ahead had stamped outlived their replacements.
- **Cause.** Only a bridge with no declared time kept the order of offsets, and a table always declares one.
- **Fix.** `AppendOrder.dateChange` never lets a time go back within a partition that brokers stamp. A bridge's own rule would not do, since it lets a step back of over 10 s stand in a backlog.
- **Cost.** In a backlog, the changes behind a wrong timestamp count as late as that timestamp.
- **Test.** `KeyedTablesTest.aFastBrokersRowDoesNotOutliveItsReplacement`.
