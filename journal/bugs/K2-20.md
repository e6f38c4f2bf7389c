# K2-20: A cold start under load is slow to catch up

**Open.**

- **Found by** a run at [full density](../full-density.md).
- **How it shows.** Eight workers with empty disks were 80 s behind after 80 s, and copied half as fast as with no load.
- **Cause.** Each cell that the backlog needs is a request of its own, and those go ahead of the copy that would answer them all.
- **What was tried.** No fix for 0.4.0. Only the newest runs go before single reads. Waiting for the whole copy would hold every large takeover up for minutes.
- **Test.** `SlowStoreTest.aColdStartUnderLoadAsksLittleMoreOfTheStoreThanOneWhoseInputIsHeldBack` is expected to fail. It runs the production backend on 20 MB in small files, of which a backlog needs a tenth. That takes 932 requests, and 485 if the input waits for the copy.
