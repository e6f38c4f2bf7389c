# The kernel and the features

Every feature had added its questions to the same few classes. `LaneLedger` had 1,059 lines and 38 fields, `Move.prepare` was one ladder of 21 arms,
and ten packages of `core` formed a cycle. All changes here are refactorings. None alters what is stored, sent or decided.

## The ledger's parts

`LaneLedger` keeps its one exhaustive `switch`, its `Snapshot` and its public methods. The state and the rules went to seven parts.

| Part | Says | Asks |
|---|---|---|
| `OwnershipPart` | Who owns and follows each bin, and from which checkpoints | Nothing |
| `OutputPart` | Where each bin's output has got: cuts, marks, fences and open senders | Ownership |
| `RejectionPart` | Which inputs are rejected, stuck or hedged past | Ownership and the open senders |
| `LossPart` | How the lane has gone back | Nothing |
| `SavepointPart` | How far a savepoint is | Ownership and losses |
| `ResizePart` | Whether the lane has taken over from a former layout | Ownership |
| `BridgePart` | How far a bridge has copied | Losses |

Hedges share a part with rejections, because each is judged by the other. Callers still ask `LaneLedger`, which costs it about 30 methods of one line,
and the eight files together are half as long again as the one was. Handing the parts out would save those methods, but would show every caller the rules that change them.

To check it, the simulator's whole story of a seed, with each ledger record, verdict, summary and output, was compared byte by byte before and after.
All 27 seeds that were tried gave the same 308,074 lines. Fourteen were runs with everything, and five had losses.

## A move's preparation

`Move.prepare` now asks `reasonToGiveUp`, then `waitForDestination`, then `waitForTurn`, and commits if none has an answer. The arms kept their order.

## The cycle

By `jdeps`, 41 of the 113 edges among the packages of `core` lay within one cycle of `bridge`, `ledger`, `log`, `logbook`, `model`, `resize`, `savepoint`, `state`, `table` and `wire`.
Now none does, and `ArchitectureTest` fails for a package that is missing from its order, or that uses a later one. Four seeds gave the same story before and after the classes moved.

The cause was nearly always the same: a feature's package held both its machinery and the values that job records and ledgers store for it.

| Edge | Remedy |
|---|---|
| `log` to `model` | `Clock`, `Moment`, `KeyHash` and `BinSet` went to the new `base`. |
| `model` and `ledger` to `resize` and `savepoint` | What a job's record holds went to `model`, with `Splice`. What only a ledger holds went to `ledger`. |
| `ledger` and `resize` to `bridge` | `Progress` and its values went to the new `progress`, once they named no ferry and no layout. `FerryFence` went to `wire`, and `ForwardingReader` to `log`. |
| `resize` to `ledger`, in `Predecessor` | `Rewind` is a record of `model`, and `InheritedRewinds` converts. |
| `savepoint` to `logbook`, `bridge` and `resize` | `Handover` and its helpers went to the new `restore`. |

Putting `model` below `log` would have saved the package `base`. But `Layout` and `LaneLogs` ask a `Log` for partitions, and `KeyDigests` reads a `Slice`.

The order does not make the kernel ignorant of features. `model` and `ledger` still name their stored values, as they must while one job record and one summary hold them all.
`calls` and `adoption` come after `worker`, whose `AckBarrier` and `EvictionCheck` they use.

## The engine's packages in `api`

`graph`, `guard`, `sharing`, `table` and `registry` are now below `dev.tidewater.internal`, in the same jar. `json` and `fields` stay, since they are the codecs and a job's loader copies them.

**A module of their own is not possible without redesign.** By `jdeps`, the classes that jobs use reach 7,300 of the five packages' 7,900 lines, and those use the API in turn.
A sliding window opens a `Fork`, a table judges a `Failure`, and Avro's codec borrows the guard's stack. Inverting that would put an interface on the event's path, and `testkit` would need a third artifact.

We first left the names too, for fear that old jobs would replay differently, since traces from before the sixth rules keep Tidewater's frames. That was a wrong reason: such a replay differs after any release (plug-1).
Only two public methods name a moved class, and both are the engine's `Flow.graphOf…`. A jar that was shaded with this release's API has its own `internal`, which `ClassHomes` passes over.

`OldJobsTest` passed with the new names for 6-killed, 6-saved, 5-stopped, 3-killed and 1-stopped, one at a time. A run of all, five at a time on four busy cores, was stopped because its brokers starved.

## Duplicates

| Found | Done |
|---|---|
| Five loops that read a varint | `Varints` has the one. Callers keep their short cuts for the usual sizes, and their errors, which rejects repeat. |
| Five records whose every copy listed up to 16 components | Each lists them once, in `changed`. |
| `Agenda`, with 842 lines | `AgendaPages` has the pages and `AgendaFormat` the stored form, which leaves 680. |
| `Stage`'s two constructors, and `ForwardingReader` beside `KafkaReader` | Left. They share a signature and some delegations, but no logic. |

`experiments/event-cost` ran the builds from before and after the changes to `Varints` and `Agenda`, each twice in one JVM on a busy machine. Their outputs' digests were equal.
An event took 1,038 and 1,041 ns before, and 1,043 and 1,066 after. With `partitioning=any` it printed 309 and 309, and then 280 and 284. That shows neither a gain nor a loss.

A search for methods, constants and classes that nothing names found none outside the public API.

## Names and durations

Thirteen classes that this release added have plainer or unique names, such as `SchemaResolver` for `SchemaDesk` and `InputPreview` for `Foresight`.
Older metaphors such as `Ferry` and `Lookout` stay, and so do a few names that two packages share, such as `Caller`. Seven durations now follow from the heartbeat, a standby's pin or another constant, with the same values.
