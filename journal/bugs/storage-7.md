# storage-7: Timers in many bins ignored their budget

- **Found by** the outside test of state and its storage.
- **How it showed.** With 65,536 bins, both workers ended at nine timers for each bin. They now took a million timers.
- **Cause.** An agenda spilled only above 4 KiB, whatever their number.
- **Fix.** That size is at most the budget over twice the number of agendas. A small agenda spills all its entries, so that pages are fewer.
- **Cost.** Small pages. Each page still takes about 70 bytes of heap that no budget counts, so many millions of timers in so many bins can fill a small heap.
- **Test.** `AgendaTest`

## The lists of pages

- **Cause.** With many bins, each spill wrote a page of a few timers, which took nearly as much heap to list as the timers had taken.
- **Fix.** Once the lists take a quarter as much heap as the budget, a spill joins its entries with the agenda's last short page. The size that it aims for doubles as the lists grow, up to a full page. No format changes.
- **Failed attempt.** With no lower limit for that quarter, a budget of 2 kB joined pages from the start, and fewer than half as many events could pass timers in `WindowTablesTest`.
- **Cost.** Such a spill may wait for one read of the local disk, and a longer page is rewritten more often.
- **Test.** `AgendaTest.soDoTheirListsOfPages`

## Still open

A full page of 8 KiB takes about 80 bytes of heap to list, so the lists still grow by a hundredth of the timers' stored size. Bounding that needs an index in the cells, and so a new format of checkpoints.
`AgendaTest.soDoesAListOfFullPages` is expected to fail.
