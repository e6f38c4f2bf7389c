# Workers that come back with their disks

## The problem

When a worker stopped, every bin that it had owned or stood by for got a new standby at once. When it came back it was given any bins, and those were copied again.
At full size that was 57 hours for a rolling restart, and 6.4 TB for a rack that is away for five minutes, both by estimate. All that time the disk had the files, since `DiskCache` keeps runs by their ids across restarts.

## Who knows what a disk has

| Design | Outcome |
|---|---|
| The worker lists its files in its heartbeat | It knows runs and not bins, so it would need an index on its disk, and the message a new format. It also says nothing while the worker is away, which is when the leader has to decide. |
| The cluster's ledger records each absence | It outlasts a change of leader, but needs a new record and a raised format, for what is only a hint. |
| **The leader remembers what each thread last held** (`Absences`) | Nothing is stored. A leader that is lost with the rack is no harm, since the next one finds the rack's bins in the ledgers. One that is lost during the wait costs the copies. |

A wrong memory costs only time. The worker checks each file that it finds, and fetches the rest.

## How long to wait

While a bin has no standby, its owner takes a checkpoint every 5 s, so a second failure costs about 2 s and not 0.8. That is cheap beside terabytes of copies, but not beside megabytes.

- A worker that was stopped, or lost with the rest of its rack, gets ten minutes.
- Any other gets as long as copying its files would take at the limits. If it never returns, protection comes at most twice as late.
- With under 128 MiB on all absent workers, nobody waits.

One wait for all cases was rejected. Ten minutes after every crash would leave small jobs bare for no gain, and the time of a copy is shorter than a restart for any worker of a few gigabytes.

## Giving the bins back

The worker first stands by for all that it held, in pieces eight times the usual size while its reports show that it has the files. Once it is warm, one plan hands back the bins that it owned, and those who kept them are their standbys again.
The ordinary refill would have chosen by load, and 15 s after the start, whether or not the standbys were warm.

Two things had to change beside that. A writer that was stopped on purpose no longer counts as one that keeps failing, which had made a second restart wait a minute, and a third four.
And a cut-off worker's spare files expired with the first word from the leader, just before it was given their bins, so they now begin their five minutes again with each new writer.
