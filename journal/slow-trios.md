# A slow trio

## The problem

[With 400 workers](where-the-time-goes.md), three brokers that held the same seven lanes were all slow for half a minute. The coordinators [call one replica of a partition slow at a time](slow-brokers.md), so `status` blamed each in turn,
and its advice to stop that broker would not have helped. The only cure is to take the lanes elsewhere, and `place-partitions` could only restore the usual layout.

## Naming it

The judge already compared each broker's answers with those of all others. A trio is slow while each of its three brokers would be convicted by itself, and stays so until one has been well for five seconds.
It needs no new question to the brokers. Its leaders stay where they are. A cluster of three brokers has no peers to compare with, so there it is overload, and nothing is named.

## Moving its lanes

| Option | Outcome |
|---|---|
| The leader moves them by itself | Not built. Slow spells lasted 21 s on average, and a move copies whole partitions from the very brokers that are slow. |
| The usual layout, worked out without those brokers | Not built. Trios are dealt from the list of brokers, so nearly every partition of the job would move. |
| **Only the lanes that they hold, to trios that exist or to idle brokers** | `place-partitions --away-from`. A lane stays together, input keeps away from the exchanges if it can, and no partition ends up in fewer racks. |

## What was seen

`bench G3-trio --seconds 8` lets a lane's trio, of nine brokers, run for a tenth of the time under 20,000 events/s. It ran once, at ed5e2901, on a 32-core machine that ran nothing else, and every output was right.
The trio was named after **19.8 s, where the target is 5.** The move took 2.3 s, and the scores' p99 went from 17 ms to 872 and then to 13. No worker was evicted.

We did not trace the late naming. A broker that is stopped for 45 ms at a time answers only about half of the questions 20 ms late, and all three must reach 14 in 20 within five seconds of each other.
The three brokers' evidence is now added up. In one run each at 4,000 events/s on eleven cores, the trio was named after 4.9 s without that and 4.5 s with it, so no gain is shown.
The questions come every 100 ms and the stops every 50, so a broker may also be asked only while it runs, for seconds on end.

Two earlier runs had six brokers, 500 events/s and four cores of an overloaded machine, so their times say little. Every output was right in both.

| The slow trio | Named | Moved |
|---|---|---|
| Held the input (`bench G3-trio --brokers 6`) | **Not in 30 s.** Scores took 180 ms before the fault, so the other brokers were probably not four times as quick. | In 4.3 s. The scores' p99 was then 0.84 times the steady one. |
| Held the exchanges, and was also Kafka's controllers | At the first look, after 4 s | **No.** Kafka's controllers carry a move out, and did not answer. The command failed after 156 s, and some partitions lacked replicas in sync meanwhile. Once they were well, `place-partitions` restored the layout. |

Tidewater's own first three brokers are the controllers, and may form a trio. Placement does not keep them apart yet.
