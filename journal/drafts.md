# Working out windows before they close

## The problem

P1's windows took 800 to 1,200 ms against a target of 200. `experiments/closings/trace bench` split the wait on a quiet machine. These are the slowest lanes of three closings after a drain, in ms. A thread then closes about 167,000 rows.

| Rows made by | Acknowledged by | Events | Closing | Standbys | Upkeep | The log |
|--:|--:|--:|--:|--:|--:|--:|
| 648 | 651 | 227 | 204 | 51 | 42 | 99 |
| 725 | 730 | 286 | 200 | 56 | 54 | 110 |
| 972 | 978 | 413 | 233 | 78 | 82 | 138 |

We had suspected the sending, which adds only 3 to 6 ms. A row costs 1.2 µs, twice what it does in the harness, and the closing gets under a third of the thread.

## Options for the rows

| Option | Verdict |
|---|---|
| A slice of 2 ms | Not built. By the table it would take the closing from 31% to about 39% of the thread, and each score sits out several slices. |
| A helper thread that runs the job's code | Not built. It needs an idle core, and the guard against calls that hang would have to watch it. |
| Run the job's code during the window's grace | Chosen. It takes the same work out of the closing, with no thread. |

A table is drafted once it is within two seconds of closing, and at most one row in 32 has been written in a quarter of a second. Drafting is a rehearsal, so a failure in it rejects nothing.
A drafted row is used only if its total still has the same bytes, and the same version of the job is in force. An event therefore invalidates nothing, and only counts its write.

These are the thread's processor time for a window in `experiments/closings`, for three seeds, side by side on a busy machine.

| | Without drafts | With them |
|---|---|---|
| In the closing, ns | 569, 576, 556 | 269, 295, 256 |
| Bytes allocated in it | 540 to 580 | 102 |
| All work besides events, ns | 1,434, 1,421, 1,352 | 1,979, 2,155, 1,780 |

So the closing's cost halves, and the whole cost rises by about 0.55 µs a window. That is 0.1 µs an event in P1. A backlog drafts nothing, and neither does a standby.
Windows with no grace keep changing and gain nothing. Nor do jobs with shared tables. Over half of what is left is the copying into the batch and into the combiner.

Standbys now also wait out the first half second of a closing. By the first table that is worth 8% of the thread. It was not timed by itself.

## The fleets' windows

Those that close in the same millisecond as the vehicles' waited for the whole closing and its adding up, 200 to 500 ms more. Their timers come before that millisecond's records, and the reference always fired them so.

| Option | Verdict |
|---|---|
| Add totals from the rows, as they close | Not built. It moves that cost into the vehicles' wait. The totals are not needed for another second. |
| An exchange always fires its timers at its frontier | Not built. A final savepoint stops the frontier at T, and an owner that had not yet heard of it would send output of T. |
| The leader says so, in a record | Chosen. The lane alone still decides when a version or a tenure begins, and the leader knows of savepoints. |

In `LaterWindowsTest` the wait fell from 1,226 simulated ms to under 200. The leader goes by the graph of its layout, so a stage that gets its first timers by an upgrade may not gain.

Ordinary seeds fire timers so only three times in 150. With a leader that was patched to do it every 25 ms, 700 seeds did it 5,950 times, and all passed.

Our first version counted such a lane as unsettled. That made a worker seem to wait for its disk, and `DemotionTest` had it demoted for a slow broker. It also sent the record to stages with no timers.
Those records changed that test's random draws, and a worker on a lossy link was then demoted after 4.3 s, where the test allows 4. So that limit does not hold for every draw.

## P1 afterwards

There is only one run, on a quiet machine, with every output right. It did not take turns with the earlier two, and other work on the event's path, the moves and the sending lies between them. Figures are p99 in ms.

| | e68e1655 | bf223dbf |
|---|---|---|
| Vehicles' windows | 807, 934 | 328 |
| Fleets' windows | 1,163, 1,147 | 451 |
| Scores, steady | 21.5, 21.4 | 25.1 |
| Scores from the move on | 24.2, 22.7 | 25.6 |
| Alerts | 59, 54 | 55 |

**The target of 200 ms is still missed, and scores were later.** One run cannot say whether the closings are the cause. We suspect the larger batches, since the windows' trips to the brokers now take 7 to 12 ms, where they took 4.

After the drain, the rows were made in 229 and 276 ms, of which the closing had 100 and 106. Sending now adds 25 to 86 ms. We have not traced why the fleets' windows are still later than the vehicles'.
