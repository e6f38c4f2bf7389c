# A window's top list

## The problem

For each value, `top` decoded its whole list, sorted it, and encoded it again. A top 1,000 cost hundreds of microseconds a value, though most values never enter it.

## What was built

A tumbling or sliding window keeps the list as its stored bytes (`StoredList`). A value is compared with the last element, and one that enters finds its place by a binary search and is spliced in.
The stored form is the same. The job sees only an ordinary list, which is sorted once more when the window closes.

`experiments/state-codecs/TopCost.java` adds 20,000 records in random order to one window, on a busy machine. Figures are the thread's µs for a value, in three rounds. Both builds ended with the same bytes.

| | Before | After |
|---|---|---|
| Top 10 | 17.0, 6.5, 6.8 | 3.1, 3.1, 3.4 |
| Top 100 | 48, 31, 27 | 6.1, 2.4, 2.1 |
| Top 1,000 | 340, 371, 370 | 14, 17, 19 |
| Top 1,000 with ids | 311, 297, 325 | 41, 41, 36 |

Leaving out only the sort would have kept the decoding and encoding, and was not tried.

The search trusts the stored order. If an upgrade changes the comparator, a window that is open may drop other values than before. So this begins with the seventh rules.

## What is left

- A value still costs a copy of the list and a pass over its lengths. One that enters a list with ids decodes the elements until it finds its id.
- Running aggregates, running windows and sessions still decode and sort the whole list. The first has to emit it for each value anyway, and never closes, so it must not trust an old order.
- Sliding windows have no panes, so a value is added to each window that it falls in. Panes would need an aggregate with a `ProvenMerge`, a second kind of row, and a rule for late values that reopen a window.
