# Output that is sent again keeps its key's order

A replay [sends only what a sink lacks](standing-output.md). Such a record could land behind a later one of its key, and stay that key's last for good ([record-4](bugs/record-4.md)).

| Option | Outcome |
|---|---|
| Once a bin sends one ordinal again, it sends all later ones. It records that ordinal in the ledger first. | Not built. It repeats the right records of all the bin's other keys, as in [doubt-2](bugs/doubt-2.md), and output waits for the ledger. |
| The owner remembers the keys that it has sent. | Not enough. A successor lacks them, and so does the replay after a second loss. |
| An equal record is sent again if the sink has an earlier output of its key behind it. | Chosen. It needs no new format. |

`Descents` finds such records among the doubted offsets, and `ResentKeys` reads what has been sent since, once for each group of new tenures. Both have bounded memory, and so can mistake one key for another.
That costs a repeat that the order did not need, and only in a bin that has sent something again.

A first version asked only whether the key had any late record, and the bin any lower ordinal behind this one. `going-back/run` showed needless repeats with that, after several losses.

## Replacements that are lost

A sink that loses a replacement for good shows the abandoned record as the last with its ordinal ([doubt-1](bugs/doubt-1.md)).

| Option | Outcome |
|---|---|
| Let none of the listed records stand after such a gap. | Not built. Most of them are right. |
| Follow the chain of digests at the second acceptance. | Not built. The gap breaks the chain. |
| Record each bin's first replaced ordinal in its marks. | Not built. Ledgers go back too, and later records may be right. |
| After the replay, the leader reads the sink and stores the abandoned ordinals as runs. | Chosen. Workers do nothing for it. |

The counts name those runs only once the sink has a gap, or the layout has ended. Until then the sink shows the same, and a later replay may find an abandoned record right again.
