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

A stopping worker at first lent its bins only to standbys that were warm. On busy cores most had fallen behind, and the first real restart copied 595 MB to third workers. It now lends them to any standby.

## Measured

In [the two runs with dense workers](shared-files.md#all-together), one worker that held about 6.7 GB was restarted. The downloads include the leader's own checks of the store.

| | First run | Second run |
|---|--:|--:|
| From the stop until it had its bins and all standbys were warm, s | 29.3 | 25.3 |
| Downloaded; uploaded, MB | 85; 129 | 79; 84 |
| Scores' p99 when steady; meanwhile, ms | 15.7; 62.0 | 19.1; 17.2 |

On four overloaded cores, `bench D2 --scale 0.08 --workers 3` downloaded 3% of the state. Its turns took 36, 31 and 186 s. In the last, the bins were back after 43 s, and the rest was a wait for warm standbys while a build shared the cores.
On those cores a rack of two workers with 1.7 GB was away for 20 s. That downloaded 167 MB, and took 102 s in all, since one of the two had just been restarted and so had to stay for a minute. No rack has been timed at five minutes.

`chaos --workers 3 --at-once 2 --set worker-copy-rate=1m` makes its small state worth waiting for. Three runs with stops, kills and empty, old and damaged disks kept every promise.
On a quiet machine, eight faults in 20 s kept some key waiting for 23 s. There was no run without that setting to compare.

## Left

A resize still divides all state in the leader's process. Having it take `Division.Part`s in turn would bound its scratch space, but a part is a range of hashes in every lane, and reads each share that overlaps it.
With 200 parts and four workers to a lane, each share would be read fifty times. Parts for workers should therefore be whole lanes.
