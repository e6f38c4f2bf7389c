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

Both runs had six brokers, 500 events/s and four cores of an overloaded machine, so their times say little. One trio ran for a tenth of the time. Every output was right in both.

| The slow trio | Named | Moved |
|---|---|---|
| Held the input (`bench G3-trio --brokers 6`) | **Not in 30 s.** Scores took 180 ms before the fault, so the other brokers were probably not four times as quick. | In 4.3 s. The scores' p99 was then 0.84 times the steady one. |
| Held the exchanges, and was also Kafka's controllers | At the first look, after 4 s | **No.** Kafka's controllers carry a move out, and did not answer. The command failed after 156 s, and some partitions lacked replicas in sync meanwhile. Once they were well, `place-partitions` restored the layout. |

Tidewater's own first three brokers are the controllers, and may form a trio. Placement does not keep them apart yet.
