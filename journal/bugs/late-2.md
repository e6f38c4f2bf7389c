# late-2: one bad bit in a base offset doubled records

- **Found by** the outside check of clients' records, on the fixes of 0.4.0.
- **How it showed.** All brokers were in sync, and were killed. One bit was changed in the base offset of one copy's last batch.
  That copy looked 65,536 records longer, so the others appended the batch again. In two runs of two, 5 and 6 records were logged twice.
- **Cause, fix, cost and tests.** Those of [late-1](late-1.md). The script then doubled none of 4,368 records.
