# A user's own crowd of timers, and cold keys

## The problem

Events could pass due timers only on their way to outputs that no function with timers feeds. A function that has `onTimer` and also emits on events
therefore stopped its whole lane for each crowd. P2's second job shows it: the fleet job with `vehicle-windows=timers`, whose one function passes the
scores on and closes the windows.

## Why the order was not relaxed

A bin's records in a sink are numbered in order of time, and cuts, scans, digests and `verify` all rest on that. So an event must wait for every due timer of
its bin that could write to its sink. Within some tens of milliseconds an event has come for every bin, and the whole crowd is owed at once.
If the crowd takes W on a thread that is busy for a share u, events are over d late for (W − d) / (1 − u). For a p99 of 50 ms with a crowd every 10 s at
u = 0.8, W has to be about 60 ms: a quarter of a microsecond for each of P2's timers, which take about 2.5.

| Option | Verdict |
|---|---|
| Say which outputs timers cannot reach: `fromEvents` and `fromTimers` | Chosen. The engine's rule for passing stays as it was. |
| Segments with inboxes | Built and timed. The function is one segment, so its events wait in their bin's inbox, while finished bins go on. |
| More bins | Timed once. With 16,384 on the thread, p99 was still 253 ms. |
| Order by key only, with early outputs marked | Not built. A cut would have to name a set of keys, and it breaks the invariant that a bin's output is a prefix. |
| Spread a crowd at a pace that follows from the lane | Not built. Timers would be late on an idle machine too, and an output would need two times. |
| Run each timer beforehand to no effect, to learn its sinks | Not built. Each event spoils its key's answer, so at P2's rate that would take over a quarter of a thread that has a fifth to spare. |

The timers of a time to live and of `dropRepeats` never emit, so those jobs gain with no change. **Any other job has to use `fromEvents`, and where one sink takes
both kinds of output, its events still wait.**

## The figures

`experiments/closings` with `-Dtimers=true`: 125,000 timers and 62,500 events/s on one thread, about 30% busy, without brokers. Three seeds in turn on an 8-core VM.
The builds are 15919c8 with the job of b8436d8, that with `segments-with-inboxes.patch`, and c265db6.

| ms | Waiting | Inboxes | `fromEvents` |
|---|---|---|---|
| Scores' p99 | 319, 283, 357 | 81, 256, 328 | **8.1, 6.3, 6.0** |
| Scores' longest wait | 426, 365, 430 | 377, 648, 700 | 15, 14, 9 |
| Timers' p99 | 434, 369, 430 | 370, 631, 694 | 986, 782, 815 |
| Thread time for each event, µs | 5.2, 4.9, 5.3 | 3.1, 5.4, 5.3 | 5.0, 5.1, 5.4 |

The inboxes' first run had a much faster machine. That rival had every favour: its inboxes hold Java objects, with no codec, limit, checkpoint or reject.
**Timers pay for the events' gain**: they take twice as long, since events now go first.

**On a nearly full thread P2's 50 ms is missed.** These runs had 233,000 timers and 116,500 events/s, with 2 µs added to each event for the log's client.

| | Waiting | `fromEvents` |
|---|---|---|
| Busy | 72%, 77% | 83%, 73% |
| Scores' p99, ms | 507, 655 | 1,227, 93 |

A third pair, beside other runs, gave 588 ms at 75% and 1,319 at 97%. The machine's speed varied, but `fromEvents` was worse in two pairs of three. Our reading is
that each passing event runs its key's timer first, with its misses of the cache, and that with the tenth which the crowd is guaranteed this overfills the thread. Once
events are a second old they stop passing, and wait for all that is left. Prefetching a timer's cells is the next thing to try.

## A cold key

A bin's order makes a cold key hold up its bin, and that has to stay. But it held up more. A detour covered only the records that had arrived when it began. Later
ones waited although their bins were warm, and only the cold bin's were rehearsed, so other bins' reads followed each other.

While events are fresh, a detour now goes on with each record that comes, past ticks and sealed windows, and begins again whenever its cursor moves (07ddc51).
It runs no timer, since the cursor could be settled before that timer's time. It stops applying while a checkpoint waits, which would otherwise never find the cursor settled.

These are from the same harness with the fleet job, where about one read in 2,000 takes 30 ms. Each pair ran side by side.

| | Before | After |
|---|---|---|
| Scores' median, ms | 222, 1,016, 82 | 0.4, 0.3, 0.2 |
| Scores' p99, ms | 424, 1,695, 291 | **10.5, 3.8, 7.1** |
| Thread time for each event, µs | 4.9, 4.8, 4.8 | 7.2, 6.9, 4.5 |

With one read in 80 taking 1 ms, one pair gave a p99 of 4.2 and 3.3 ms, and 5.5 and 6.9 µs. So **it costs up to half as much time again while reads are pending**, for
walking the waiting records. A backlog does not pay that. This was not timed with a real disk or store.

The simulator takes these detours, but 3,500 seeds did not notice when a detour ran timers, or did not begin again for a bin that joined its cursor.
`SealedWindowsTest` and `DetourTest` do.
