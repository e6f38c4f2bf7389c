# storage-7: Timers in many bins ignored their budget

- **Found by** the outside test of state and its storage.
- **How it showed.** With 65,536 bins, both workers ended at nine timers for each bin. They now took a million timers.
- **Cause.** An agenda spilled only above 4 KiB, whatever their number.
- **Fix.** That size is at most the budget over twice the number of agendas. A small agenda spills all its entries, so that pages are fewer.
- **Cost.** Small pages. Each page still takes about 70 bytes of heap that no budget counts, so many millions of timers in so many bins can fill a small heap.
- **Test.** `AgendaTest`

## Still open

Bounding the list of pages needs small pages to be merged, which was not tried. `AgendaTest.soDoTheirListsOfPages` is expected to fail.
