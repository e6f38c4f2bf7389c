# Marks in the ledger

**Problem.** A takeover's scan of the sinks, its resends to exchanges, its replay check and a follower's held output all began at
the checkpoint. With checkpoints every 300 s, a worker of the fleet would scan six million records and hold 1.5 million (arithmetic).

## What a mark says

None of the losers was built, so the sizes are arithmetic, for 328 bins with 15 events a second each.

| Option | Bytes | Why not |
|---|--:|---|
| A lane offset and the sinks' offsets | 250 | A channel that has been quiet since has no count and no digest. A replay that differed between the checkpoint and the mark would pass. |
| The same, with one hash for each bin | 2,000 | A follower has passed that offset when the mark arrives, and would have to work its hash out backwards. The counts are still missing. |
| A whole cut for each bin, as JSON | 35,000 | A tenth of the input. |
| **Counts and digests of the channels that have changed, packed** | 5,500 | Chosen. |

Everything downstream already worked by counts, so a mark is one more fact that a scan merges into its cut. It needs no settled cursor,
and so is taken during a closing too. The ledger keeps it across tenures, apart from the cuts: a cut says where a tenure began, and
`SentCheck` relies on that.

One rule was not obvious. A tenure may inherit counts that are too low, where a checkpoint covers the rest. Followers drop output by the mark's
true counts, so a later release with the low ones would send them back to the store. Marking therefore raises the tenure's counts.

## Its cost

A mark waits until it covers 32 records for each bin that it names, or for 5 s. That is a second in `bench F1`, and three in the fleet.
At 400 workers it comes to 0.7 MB/s in all ledgers, or 0.5% of the input. Each mark is about 13 requests with the readers' fetches, so 2,100 a
second of the cluster's 350,000. A writer that joins a lane may read 1,536 marks to find a summary, which is 8 MB. All of this is arithmetic.

A mark names at most 1,024 bins, so it holds the thread no longer with 100,000. A writer with 25,000 bins in a lane then marks each only every
25 s, and its takeover scans that much. A lane with over 262,144 bins times channels has no marks, since its summary could outgrow a record.

## Does the simulator notice?

`MarksAreTrue` checks each mark against the sinks.

| Rule removed | First seed to fail | Caught by |
|---|--:|---|
| A mark waits until the output that it counts is acknowledged | 0 | `MarksAreTrue` |
| A mark counts only a copy that has sent all that it has produced | 34 | `MarksAreTrue` |
| A mark gives the sinks' ends from before it counted | 0 | `MarksAreTrue` |
| A mark's time is no earlier than its output | 0 | `MarksAreTrue` |
| A scan that starts at a mark takes its counts | 10 | `CutsAreTrue` |
| A summary holds the marks | 37 | `CutsAreTrue` |
| An accepted loss ends all marks | 13 | `LossesAreTrue` |
| A mark allows no trimming | 12 | `CheckpointsCoverTheirPast` |
