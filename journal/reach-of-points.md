# The reach of restore points

Restore points reached back about 15 minutes, so a Kafka from a backup left only `--keep-state` ([B-2](bugs/B-2.md)).

| Option | Verdict |
|---|---|
| Keep every point | That is 288 a day. Not built. |
| Keep a few, all within `input-retention` | The reach would swing between three quarters of the retention and all of it. Not built. |
| **Keep the first of each fifth, back to one that is beyond the reach** | Chosen, with the first of each of the last two hours, since shallow losses are the likeliest. |

An older point stays unless it is known to be damaged. Asking for a proof would have every new leader drop them, since it has none until its first sweeps. An acceptance reads a point back before it uses it.
No such point is older than the reach and a quarter, and a compacted sink's lag is now at least that. With a retention of under two hours, points are so far apart that the reach can fall short by up to one interval between them.

## A full store

A worker whose write is refused for want of room says so in its heartbeat. The leader then drops the oldest point that stays only for the reach.
It drops the next only if a write is refused after every lane has been swept. A store that is merely away costs no point. Nor does a full one while a loss is open or files are damaged, since the points are then the way back.
The points that guard against a clone or a leap, and a former layout's, never give way.
Java gives no error numbers, so the worker goes by the error's text. We tried that only with a directory, and not with an S3 server.

## Cost

- **The store.** By default there are at most eight more points, which `PointCatalogTest` bounds. Each shares the files that have not been rewritten since. So state that is rewritten within an hour takes up to nine times its size, and state that never changes takes no more than before.
  We have not measured a large state over a day.
- **Kafka.** Input and output stay back to the oldest point, which is up to 30 hours by default. That holds for a sink with a shorter retention too.
- **An event's path** is unchanged.

The simulator's usual setups keep the short reach, since their runs are to trim input as early as possible.
