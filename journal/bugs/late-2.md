# late-2: one bad bit in a base offset doubles records

**Open.** It has the cause of [late-1](late-1.md).

- **Found by** the outside check of clients' records, on the fixes of 0.4.0.
- **How it showed.** All brokers were in sync, and were killed. One bit was changed in the base offset of one copy's last batch.
  That copy looked 65,536 records longer, so the others appended the batch again. In two runs of two, 5 and 6 records were logged twice. Without the changed bit, none was.
- **Fix.** None has been tried, and no test of the project shows it yet.
